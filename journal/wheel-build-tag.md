# A later build tag kept new nodes from becoming ready

**Found by** a developer (a model).

**Symptom.** A directory with several wheels of one version gained one with a higher build tag, and a new node never
became ready.

**Cause.** uv selects a wheel before it checks the hash. Only a single wheel can be pinned by its path.

**Fix.** If a local `--find-links` directory has a wheel of a requirement without one of its hashes, uv gets a directory of
links to the other wheels. One path for each platform was rejected, since markers cannot express every platform tag.

**Cost.** A node hashes the matching wheels before it installs. A remote index is not filtered.

**Test.** `test_a_new_node_ignores_a_later_build_beside_several_pinned_ones`.
