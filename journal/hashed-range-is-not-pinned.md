# A range with a hash installs a later release

**Found by** an independent tester (a model). With `checkdigit>=1.0 --hash=…`, a node with an empty disk installed release 2.0, and computed 20 of 60
results with it.

**Cause.** Any line with `--hash` counted as pinned. Without `--require-hashes`, uv ignores the hashes of a line that allows several versions.

**Fix.** Nodes pass `--require-hashes` whenever a wheel can come from outside the package. That mode needs a hash on every line, so the node adds those
of the function's own wheels to uv's input. `deploy` and `up` refuse such a line for a new version, with its cause.

The test for a pinned line was not changed, because the keys of existing installations depend on it.

**Cost.** An existing version with such a line keeps its installations, but no longer installs on an empty disk.

**Tests.** `test_a_line_with_a_hash_must_name_one_version` and `test_a_pinned_wheel_needs_no_hash_beside_lines_with_one`.
