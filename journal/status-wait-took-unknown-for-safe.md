# `status --wait` succeeded before the cluster could lose a disk or a room

**Found by** two independent testers (models). After a disk had been full, the command succeeded within 0.5 s while that replica lacked 679
to 695 of 700 results. After a room's return it succeeded about a second too early: if the other room failed at once, 1,170 to 2,926 shards
waited for an operator.

**Cause.** The command tested only for known problems. A member that has not restarted counted as a copy whatever its backlog. Nothing showed
that a replica had not polled since an observer's restart, which makes a survivor discount that observer. Nor did anything show that the
other room's nodes still had the lease witnesses from the outage, so that they could never be fenced.

**Fix.** Each compute node reports the age of its oldest peer's last complete, synced poll. Once the command sees no problem, it requires all
of those polls to start 850 ms later, when every earlier gap report has expired. That one condition covers the backlog, open gaps, restarted
observers and new observers. A problem or a restart begins it again. Controllers also list the nodes that have more than one set of witnesses.

That was not enough: the rooms' script still failed in 2 of 2 runs, with no failed check in any log. After a long outage, compute nodes spread
their dials over up to 4 s, so a returned controller had not heard from the other room. Once elected, it could not exclude that those nodes had
a newer map. Each controller therefore also lists the nodes that have not reported to it.

| Option | Why not |
|---|---|
| A sleep | No length covers a backlog. |
| Waiting for equal cursors and logs | They are never equal under load. |
| Cursors past the peers' positions at the start | It needs no delay on an idle cluster, but gaps and observers would need further reports. |

**Cost.** The command took 1.3 to 1.9 s on a healthy cluster under load, where it had returned at once. So that a short `--wait` still succeeds there, the
confirmation gets at least 5 s. Nodes of release 0.7.0 report nothing, and count as before.

**Tests.** `a_replica_that_was_paused_has_every_result` and `each_room_may_fail_as_soon_as_status_has_awaited_the_other` cause the fault
directly after exit code 0. `a_replica_reports_its_catch_up_only_once_its_backlog_would_survive_a_power_loss` cuts the power in virtual time,
and `a_restarted_controller_recovers_the_shards_of_nodes_that_it_no_longer_lists_as_unverified` loses two replicas there.
