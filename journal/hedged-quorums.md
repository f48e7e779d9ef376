# Asking a quorum first

## Problem

At port load, compute nodes used 17.5 cores for 30,000 new requests/s, or 580 µs each. The profile was flat: half kernel,
and no user function above 2.2%. Edge routers showed the same 50 µs per wake-up for far less logic. With 559 processes on
32 cores every wake-up starts with cold caches, so the count of wake-ups is the cost. A new request caused ten on compute
nodes: the Interest, two claims, two grants, the function's end, two stores and two acknowledgements.

## Options

1. **Delay the third replica's claim and store by up to 5 ms**, to share writes. With ten peers a link carries about 80
   urgent messages a second, so two thirds of the delayed ones would still travel alone, plus a timer wake-up. A longer
   delay is not possible, because the third replica must have answered the claim before the reply. Not built.
2. **Claim from one peer and store on the other.** Each of the three has then seen the identity before the reply, which is
   all that a lone survivor needs. The first peer's copy can wait 25 to 50 ms for another message, and needs no
   acknowledgement or sync of its own. The omitted replica is asked after `hedge_delay`, or at once when a vote is anything
   but an acceptance. Six wake-ups remain. Built.

The second is a filter on the coordinator's outgoing messages. The state machine sees only delay and loss, which its model
check already covers. The hedge has no exact timer: it is checked after every batch, with a 25 ms timer behind it.

It has a price: if the executor and its one grantor are both lost, the survivor has not counted that attempt. An execution
that outlasts 50 ms therefore sends the omitted claim after all, which limits the gap to executions under 75 ms old.
[unknown-attempts.md](unknown-attempts.md) keeps such an attempt from causing a third run.

## Measurements

Port load on one host, 8 s runs under `SCHED_BATCH`, three alternating rounds. The first round, and the second for
`0s`, had 3 to 5 cores stolen and saturated; the table has the others.

| `hedge_delay` | Compute cores | First-seen p50 |
|---|---|---|
| `0s` (ask all three) | 17.6 | 24.1 ms |
| `4ms` | 15.6, 15.5 | 23.9, 23.4 ms |
| `10ms` | 15.6, 15.5 | 23.3, 23.6 ms |
| `10ms`, copyset width 4 | 14.9, 14.8 | 22.7, 23.1 ms |

I expected 11 cores, from six wake-ups in ten. That was wrong: a nearly saturated host had already been merging the extra
messages into shared wake-ups, and the third copy still costs its lookup and write.

## Refusing without a lookup

A node without a free slot used to look the identity up on a quorum before answering busy. The router then tried another
node, whose claim repeated that lookup. When stolen CPU lengthened claims, slots filled, each request cost up to seven
lookups, and neither of the two runs with over 4 cores stolen recovered. Now only the router's last attempt (`MAY_QUEUE`)
is looked up, which still answers a saved result when every slot is taken. This change was not measured alone. With it and
`hedge_delay = "0s"`, two runs with 3.3 and 3.7 cores stolen answered everything, at p99 105 and 139 ms.

## A third copy that was never sent

On separate machines, with five nodes lost, six merged requests took 380, 650 or 935 ms although their executions ended on time.
The logs do not show the cause, but this fault fits them. Any other message from an operation cancelled its withheld request, including
the one that tells attached nodes that the run has ended. The third copy was then dropped, and an attached node that was itself the third
replica had to report its own gap before it could answer. That normally costs one round trip. With three of its six observers lost, it
waited for the next poll and retransmission instead. The third copy now precedes those messages.

## An adaptive delay

On a shared disk or a saturated host nearly every round exceeds 4 ms, so the third replica was always asked, just when the extra load
hurt most. The delay now rises 0.4 ms with each overdue round and falls 0.1 ms with each other one, which settles where a fifth are overdue.

| First-seen p99, ms | Fixed | Adaptive |
|---|---|---|
| Port load on one disk, 12 s, alternating | 176, 52, 47 (16.5 compute cores) | 59, 50, 45 (15.7) |
| 600,000 requests/s, 10 s, alternating | 545, 52, 52 | 51, 54, 51 |
| 24 separate machines that burn CPU | 55 | 55, 58, 58 |

It removes the collapses rather than moving the typical run, and may cost 2 to 3 ms on a slow network, where early hedges did help.
