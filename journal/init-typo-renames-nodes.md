# A wrong hosts file renamed running nodes

An independent tester (a model) found it. After one `init` with only a new host or a misspelled zone, the corrected file
gave the nodes new names.

**Cause.** A dropped name is never issued again, because it may be revoked or removed.

**Fix.** `init` refuses a changed zone, and a shorter file with none of the existing hosts.

**Cost and limits.** A host changes its zone in two runs. One omitted line or mistyped address looks like a retirement,
and still renames that host's nodes.

**Test.** `init_refuses_a_misspelled_zone_and_a_file_of_only_new_hosts` in
`crates/nearfield/tests/operations/deployment/host_changes.rs`.
