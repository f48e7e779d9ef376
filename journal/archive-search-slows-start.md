# A compressed model slowed every start

**Found by** an independent tester (a model), before the release. With a pinned bzip2 file of 200 MiB before compression, each start of
`up` took 20 s instead of 2 s.

**Cause.** `up` and then each node decompressed it in [the search for keys](archived-keys.md), which cannot refuse a pinned version.

**Fix.** They hash the files first, and open archives only if the map lacks that version.

**Cost.** A new version still pays for the search. A node reads its files only once it has a map. `up` does not warn of an archived key
in a version that an earlier release pinned.

**Test.** `only_a_new_versions_archives_are_decompressed`.
