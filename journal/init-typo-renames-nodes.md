# A wrong hosts file renamed running nodes

An independent tester (a model) found it. After one `init` with only a new host or a misspelled zone, the corrected file
gave the nodes new names.

**Cause.** A dropped name is never issued again, because it may be revoked or removed.

**Fix.** `init` refuses a changed zone, and a shorter file with none of the existing hosts.

**Cost and limits.** A host changes its zone in two runs.

One omitted line or mistyped address looks like a retirement, so it cannot be refused. `dropped-nodes.json` now keeps the nodes of
each dropped host, and the same address in the same zone gets them back with their ports and keys. A host whose compute node was
removed therefore needs an empty data directory when it is added again. A controller that the wrong run moved to a listed host
stays there, since `init` cannot know whether that was installed. The test is
`a_host_that_one_run_omits_or_mistypes_keeps_its_nodes`.

For the same reason the zone keeps a zone router that the wrong run added, and then has three. An independent tester (a model)
reported that. Dropping either router could leave a running process out of the cluster file, so it stays.
`a_returning_host_leaves_the_zone_router_that_has_replaced_its_own` shows it, and how to retire the third.

**Test.** `init_refuses_a_misspelled_zone_and_a_file_of_only_new_hosts` in
`crates/nearfield/tests/operations/deployment/host_changes.rs`.
