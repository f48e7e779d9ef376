# `init` left most controllers on one host

An independent tester (a model) found it. After one host was retired and another added later, the loss of one host left
no leader.

**Cause.** The vacant controller went to a host that had one, and stayed there.

**Fix.** `init` refuses to create such a majority in an existing cluster unless the roles are listed, and names a host
that has one. It does not spread them later, since the old process would keep running under the same name.

**Cost and limits.** Shrinking to two hosts needs listed controllers. An existing majority stays.

**Test.** `init_moves_no_majority_of_controllers_to_one_host_unless_listed` in
`crates/nearfield/tests/operations/deployment/host_changes.rs`.
