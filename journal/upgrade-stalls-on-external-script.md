# An upgraded node was not ready with a function that 0.5.0 had installed

**Found by** an independent tester (a model). The function had no `version`, and its script was outside `directory` or behind a link.
The node served it, but reported a new file, so the rolling upgrade stopped.

**Cause.** The check of the active version compared the files again, without the allowance for those that 0.5.0 did not pin.

**Fix.** It reports nothing about a version that the node runs.

**Test.** `a_node_is_ready_with_a_derived_version_that_was_pinned_without_its_external_script`.
