# `init` misread three kinds of CSV file

An independent tester (a model) found it. A first cell `#1`, an unclosed quote and two `role` columns each lost hosts or
roles silently.

**Cause.** The reader accepted all three, as a comment, one long field and an ignored column.

**Fix.** Each is an error with its line number.

**Cost and limits.** If the first column is ignored, a commented row needs a space after `#`.

**Test.** `init_refuses_ambiguous_csv` in `crates/nearfield/tests/operations/deployment/host_changes.rs`.
