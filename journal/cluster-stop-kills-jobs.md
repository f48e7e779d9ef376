# A stop of the whole cluster killed running jobs

**Found by** an independent tester (a model).

**Symptom.** The manual stopped the controllers before the compute nodes. Every node then exited 15 s into a job of 25 s, which counted as
a crash. A second such stop ended the job with `attempts-exhausted`.

**Cause.** Without controllers, an idle node left after 5 s. The executor lost the majority of its lease witnesses, and killed its workers
when the lease ended. The replicas of its claim left too, because they [waited for a holder](graceful-stops-use-attempts.md) only once the map
showed them as drained. If all nodes got SIGTERM at once, the controllers also let every idle node go just before they exited themselves, so
those nodes stayed in the witness sets.

**Fix.** It has three parts.

- The leader drains a node only if the others that stay are a quorum of each witness set. So idle nodes exit in rounds as the sets shrink,
  and the controllers may stop at any moment.
- Without controllers, a draining node tells its witness group. A holder whose serving witnesses are no quorum stops claiming, and keeps the
  draining ones until its runs have ended. This needs protocol version 2.
- A replica whose drain ends without controllers waits for every claim that it knows, and grants none for another key.

Released binaries cannot change, so the manual now stops their compute nodes first. That gave one run and a result with 0.6.0.

At first such a replica kept refusing claims after the controllers had returned, while the leader still counted on it. A second tester found that the
next stop of a node then failed all new requests. The drain now resumes when a controller answers.

**Rejected, by argument.** A node that has asked to leave cannot keep renewing, since the leader may have declared it dead. Holding witnesses
for unsaved outcomes too could block a stop for ever, whereas `max_runtime` bounds a run. Controllers that wait for the compute nodes could
not be restarted alone.

**Cost.** While no controller answers, a stop takes at least 3 s, and as long as the runs that depend on the node. On real processes, six
compute nodes with two jobs of 90 s stopped in 93 s, both at once and controllers first. That is one run of each.

A first version relied on a claim's replicas to stay as the last witnesses of a node that keeps serving. With 30 or more nodes they can be
in other groups, so there the last witness of such a node waits for its runs too.

**Tests.** The five in `crates/nearfield-replication/tests/cluster/cluster_stops.rs`, and
`a_serving_node_keeps_a_witness_for_its_runs_while_other_groups_serve`. All failed without the fix. `draining_replica_grants_claims_again_once_the_controllers_return` covers the second find.
