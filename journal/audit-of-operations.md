# The audit lacked the operations that lost data

Release 0.5.0 passed the local audit, and independent testers (models) then lost jobs and results with operations that it never made.
A developer (a model) added [six of them](../docs/reference/audit.md#load). They use the existing checks, unchanged.

| Fault | Release 0.5.0, one round | 0.6.0, two rounds |
|---|---|---|
| `remove-nodes` | 8 of 103 accepted jobs lost | No violation |
| `empty-all-disks` | 10 of 100 accepted jobs lost | No violation |
| `lengthen-retention` | 2 of 80 results reported lost | No violation |
| `shorten-retention` | 92 replies with an expired result | No violation; `deploy` applied the retention in one round |
| `step-clock` | 14 of 160 results lost | No violation |
| `restart-beside-full-disk` | `busy` after one restart, and also `unavailable` after two | No violation |

## What failed

`lengthen-retention` passed on 0.5.0 for as long as it ran under load. The isolated node restarted when its lease ended, and expired
nothing without a map. With load only after the isolation, its shards waited for the killed nodes instead of running anything. The load
now pauses throughout.

A retention of 8 s, meant to end within the lease, failed on both releases by the audit's own mistake. `deploy` applies a retention only
after the isolated node's eviction, which took 9.6 s, so every result had rightly expired.

## Exhausted probes

An independent judge (a model) found that checks 1d and 3f accepted `attempts-exhausted` after any two executors had died during a
probe. Workers and programs now record each run of a probe, and two runs of the request itself must have ended in different crashes.
A child's crashes excuse nothing, since its parent then gets `unavailable`. The tests are in audit/tests/test_probes.py.

Kills aimed at the executors of four probes' requests, on real processes, gave nine exhausted replies, and the check accepted them all.
A program's runs under two bindings count as one request, since it does not learn its version.
