# The time to recover from two lost replicas

**Problem.** A shard that loses two replicas should serve again within 15 s. Local tests took 10.4 s. On separate machines it took 15.5 and
18.8 s.

## Where the time went

The guesses were two 11 s waits in series, because a dead witness counts as refusing only 11 s after its death, or repeated elections. The
controllers' logs and the clients' records of the four double losses in the audit show neither. Each loss included the leading controller.

| Loss | First failed request to election | Election to both deaths | Deaths to the last request without a quorum |
|---|---|---|---|
| First run, power loss | 1.6 s | 11.05 s | 6.2 s |
| First run, machines destroyed | 1.7 s | 10.97 s | 2.8 s |
| Second run, power loss | 1.9 s | 11.07 s | over 10 s; the nodes returned meanwhile |
| Second run, machines destroyed | 1.2 s | 11.03 s | 5.0 s |

In the last column two new members copied the survivor's outcomes, on 2-vCPU machines under load. The logs did not record the phases of a
reconfiguration, so that is an inference from the code, which the benchmark below confirms in kind. The local tests had almost empty stores.
Controllers now log each change in the number of unavailable shards.

## Options

| Option | Verdict |
|---|---|
| Let a new leader count from the old one's last heartbeat | Not built. It saves under 2 s, and changes a rule that the lease model needs. |
| Start copying when both members fall silent | Not built. It hides 8 s of the copy, and a larger store misses the bound again. |
| Reopen first, and copy while serving | Chosen. |

Reopening with two new members is unsafe: they are a quorum that knows no outcome. With one new member and a placeholder, the survivor
is in every quorum. No vote changes, since a reader that finds one copy already stores it again. The map format is unchanged too: the new member is listed in
`incomplete_members`. A replica of the first release ignores that and copies first, and a controller of that release never lists it.

`benchmarks/operations.py repair --compute-nodes 9 --double-loss --duration 10 --rate 60000`, alternating on an idle 32-vCPU host. A copyset holds
40,000 of the 600,000 results.

| Commit | Recovery begins | Shards reopen | Difference | Three replicas everywhere |
|---|---|---|---|---|
| b67faad | 12.76, 12.95, 12.70 s | 13.66, 13.78, 13.69 s | 0.90, 0.83, 0.99 s | 17.40, 17.50, 16.96 s |
| b25f581 | 12.70, 12.76, 12.67 s | 12.72, 12.79, 12.69 s | 0.02, 0.03, 0.02 s | 16.84, 16.79, 16.98 s |

The old difference is 23 µs per result. By extrapolation it passed 15 s at 100,000 results in a copyset. The change has not been timed on
separate machines.

## The price

Until the copy ends, the new member must not count as a copy. If the survivor stops in that window, the shard waits for all three old
nodes, where it used to accept two current disks after `repair_delay`. The map no longer has the lost members' generations, so it cannot tell
whether a returning disk is current. Trusting the survivor's disk alone would recompute results after one undetected rollback.

The shortcut applies only when both lost nodes are recorded as missing disks. A shard that had two voters and loses one records none, so
reopening it early would forget the second copy.

## A slow survivor on a busy host

The loss of a zone and one more host had left 6% of the new requests `unavailable` in one of four runs, and a lagging replica was the guess. One of six further
runs, at a load average above 50 on 32 cores, had 8%. Its log confirms the guess: the survivor's check had `has_found_gap: true` for one copyset of 273 shards,
and `status` named the two disks that they waited for.

The survivor had been bypassed, so an outcome may be on the two lost disks only. Continuing could run a delivered request again. Never bypassing a live replica
would close this, and would make every request wait for its shard's slowest replica. Nothing was changed.
