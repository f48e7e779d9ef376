# A failed `init` left a retired host in the install loop

An independent tester (a model) found it. The failed run left an unusable cluster file, and its repetition kept the
host's bundle.

**Cause.** The file was written before its functions were validated, and only its previous hosts' bundles were removed.

**Fix.** Validation comes first, and every bundle is replaced.

**Cost and limits.** No format changes.

**Test.** `init_writes_nothing_if_the_installed_functions_need_a_dropped_node` in
`crates/nearfield/tests/operations/deployment/host_changes.rs`.
