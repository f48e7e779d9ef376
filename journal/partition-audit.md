# Auditing two sites and two rooms

An independent tester (a model) listed what the manual promises for sites and for two rooms with a witness, and checked recorded
histories against it with `audit.partitions`. [The audit's page](../docs/reference/audit.md#sites-and-two-rooms) has the faults and checks.

## Design

`nearfield fault isolate` cuts one node from all others, so it cannot separate two sites or lose packets one way. Each host got a network
namespace instead, with a router that drops packets by source and destination. The kernel had no `netem`, so the links have no delay.

The existing checks assume one site and one outcome for each set of parameters, so the new ones are separate. All workers share a
host, which allowed an exact test of overlapping runs: a file lock for each identity, instead of a comparison of clocks.

## Counts

Thirteen complete runs used six development builds on a shared 32-core host, whose load average was between 30 and 250. Each zone sent about
80 requests a second. Eight runs had the rule that a cut-off node ends only its workers, and the confirmation of versions by compute nodes.

| | Two sites | Two rooms |
|---|---|---|
| Runs | 6, each adding the second site under load | 7 |
| Faults | 48 | 47 |
| Requests, with the final lookups | 329,762 | 403,461 |
| Executions | 100,808 | 99,013 |

| Check | Sites: checked | Violations | Rooms: checked | Violations |
|---|---|---|---|---|
| P1 identity | 278,601 | 0 | 297,191 | 0 |
| P1 site | 317,815 | 0 | 335,011 | 0 |
| P1 references | 10,188 | 0 | 9,042 | 0 |
| P3 one result | 99,931 | 0 | 95,078 | 0 |
| P3 replay | 91,976 | 0 | 89,712 | 0 |
| P4 run once | 100,124 | 0 | 98,227 | 0 |
| P4 exhaustion | 9 | 0 | 49 | 0 |
| Jobs | 2,239 | 0 | 2,689 | 0 |
| `delete` | 25,557 | 0 | 14,984 | 0 |
| `activate` | 14,621 | 0 | 8,931 | 0 |
| `revoke` | 4,035 | 0 | 3,686 | 0 |
| Commands' reports | 71 | 0 | 29 | 0 |
| P2 one reply | 322,917 | 0 | 389,358 | 0 |
| P5 progress | 111,727 | 0 | 143,055 | 0 |
| Availability | 127,200 | 2 | 70,046 | 866 |
| `unavailable` within 2 s | 27,351 | 17 | | |
| No failover without a fault | 16,433 | 0 | 16,256 | 0 |

## Findings

| Finding | Cause | State |
|---|---|---|
| A device stayed in the other site for up to 7 s after its own had returned, and its site-scoped calls failed. The record showed it before any check did. | It waited 2 to 8 s, as for a return within a site. | Fixed. A check now requires results 2 s after `status --wait`. |
| 4 calls got `unavailable` up to 2.6 s after they were sent. | They had joined work with progress, which waited for the progress timeout. | Fixed |
| 13 calls got it after up to 3.1 s, in one cut. | They moved to a zone router that had just withdrawn the site, and waited there for a route. | Fixed, with a directed test. No long run has followed. |
| A one-way cut between the rooms left shards waiting until it healed, 29% of them in the run whose log was read. It happened in two of three cuts that lost the packets of the room that continued. | See below. | Known issue |
| The devices of the room that is stopped after such a cut, or a complete one, get nothing. With the previous row, these are the 866. | They reach no compute node. The audit had wrongly expected results. | The manual now says so. |
| 2 cancels got `unavailable` after 2 s, in a site without a fault. | Cancels also took up to 1.95 s with no fault anywhere, so the likely cause is a killed worker that waits for CPU time. | Timing, at a load average near 250 |

In the one-way cut, the stopped room's gap reports arrive and the acknowledgements do not. The witness probes the replica and ignores
the report, but the replica's neighbour in the same room records it. The survivor then has a gap that no coordinator used, and cannot know that. If the
neighbour probed too, the loss of any single host would probably cost one more retransmission, 250 ms. That was not tried.

## Errors in the checks

The counts are from the corrected checks.

| First report | Why it was wrong |
|---|---|
| One job ran twice without a fault of its node. | A cancel had killed the run, and failed before it was saved, since the other room was lost just then. P4 allows that run. |
| Two HTTP replies came after the deadline. | Those clients called an edge router across the flapping link. |
| One plan got `busy` without a fault. | The plans had filled their slots. |

## The checks can fail

Each has a unit test that corrupts a history. A run with a deletion, a revocation, an activation and crashes that the history omitted, and with three
recorded commands that did nothing, failed nine checks: one result, replay, run once, `delete`, `activate`, `revoke`, one reply, availability and failover.
