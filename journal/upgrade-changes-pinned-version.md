# An upgrade changed what a version computes

**Found by** an independent tester (a model), before the release. A version of 0.5.0 with `sh -c 'cd /app/src && …'` read
unpinned files there. After the upgrade it ran in its copy, and 10 of 10 new requests got another answer.

**Cause.** Nodes applied [the wider relocation](unpinned-command-script.md) to every version.

**Fix.** The declaration in the map records its rule, and a change of settings keeps it. The marker is whitespace, which older
nodes accept. Only a declaration with an absolute path in its directory gets it, so old and new nodes encode all others alike.

**Cost.** Earlier versions still reach their original files until they are replaced. So can a version that is added while
older nodes run. Speed was not measured.

**Test.** `a_version_keeps_the_relocation_rule_of_the_release_that_pinned_it`.
