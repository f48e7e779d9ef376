# A second backlog during a CPU overload

## Problem

Twelve more bytes in each replica message made the simulator's `cpu_overload_does_not_collapse` fail: seed 0 served half of the
highest rate in seconds 6 to 16 at three times that rate, and the test requires 80%. The assertion became an
[expected failure](outcomes-of-a-newer-map.md). An independent reviewer (a model) then measured that share, with
`nearfield-sim load cpu-overload --compute-nodes 3 --seed N`:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Release 0.6.0 | 0.95 | 0.59 | 0.71 | 0.54 | 1.26 | 0.49 | 0.78 | 0.92 |
| With the longer messages | 0.50 | 0.52 | 0.91 | 1.09 | 1.34 | 1.04 | 0.94 | 0.88 |
| With the fix | 0.91 | 1.10 | 0.91 | 1.09 | 1.34 | 1.04 | 0.94 | 0.88 |

| Seed | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|
| With the longer messages | 1.10 | 0.46 | 0.69 | 0.81 | 1.03 | 0.58 | 1.03 | 1.02 |
| With the fix | 1.10 | 0.87 | 0.94 | 0.81 | 1.02 | 0.98 | 1.03 | 1.02 |

So the defect was in 0.6.0, and the test had passed by its seed. A share can exceed 1 because the highest rate is measured over only
2 s and must have a low p99.

## Cause

The first backlog does not persist. `--every-second` shows that it drains, and that a second one forms. A log of every limit that
ended, in four seeds, showed step 3 in both seeds that relapsed, and the samples of one showed the rest:

1. A window stays at its minimum for 2 s, so its baseline rises to the backlog's delay, up to 500 ms.
2. The backlog drains. Each result is faster than the last and lowers the baseline, so it counts as prompt. One had an overhead of
   141 ms, while other edge routers had baselines of 50 to 63 ms.
3. A second of prompt results removed the limit, although it was under 3 and rejected most requests.
4. That edge router admits every image for at least 250 ms. The shared processor backs up, and devices dial other edge routers.

## Options

Results per second in seconds 6 to 16 on the code of 0.6.0, seeds 0 to 7, at a fixed load of about 1,870 requests/s:

| Change | Results | Finding |
|---|---|---|
| None | 289 to 612, five under 380 | |
| Never raise the baseline | 535 to 637 | Confirms step 1, but a slow disk would count as a backlog for ever |
| Prompt results never remove the limit | 512 to 615 | `path_that_becomes_slow_stops_counting_as_a_backlog` fails: the limit grows too slowly, and 9 of 300 requests are refused |
| They remove only a limit of eight times the pending entries | The same | Such a limit rejects nothing, and expires anyway |
| That, and rejections prolong a limit without a bound | The same | My first guess was [that bound](window-filled-by-long-runs.md). It does not matter once step 3 is gone. |
| **After a second of prompt results, the limit grows twice as fast** | The tables above | Chosen. The limit ends 1 s after its last rejection. |

The assertion is restored with its seed and limit, and a second test applies it to seeds 0 to 7.

## Cost and limits

The removed rule came from a run on real processes, in which [a few requests were refused 3 s after a shortage](edge-window.md).
That run was not repeated. Rejections can now prolong a limit for up to 4 s after the last sample that waited.
In the simulator, even the variant without faster growth changed neither results nor latencies of `cpu-shortage`, `slow-uplink` and
`worker-overload` in four seeds.

The first six seconds are unchanged, at 36% to 60% of the highest rate at three times that rate. Seed 11 has little margin without any relapse.

## Reverted

The change, 7b88d726, was reverted for two reasons.

- It helps less than 16 seeds had suggested. Over seeds 0 to 39, five still missed 80%, down to 0.41. A second cause remains.
- In the first full CI run with it, `random_faults_break_no_promise_and_the_cluster_recovers` got one `busy` among 300 requests after
  the cluster had recovered. That is the symptom for which the removed rule had been added. The link is inferred: the refusal's
  message was not kept, and the host was busy.

The 80% goal is an expected failure again, as release 0.6.0 misses it too. Seed 0 must still serve 35% in that phase.

A [later redesign](transit-time-window.md) restored the 80%.

## Light callers sustained a backlog

After claims grew by [their callers' deadline](attempts-expire-beside-a-call.md), seed 7 fell to 0.48.

**Cause.** The limits were at their minimum of 2, yet edge routers had 10 to 25 entries in flight. Of 1,656 admissions at the minimum, 1,555 went to
"light" callers, who get 32 times the limit, although no caller flooded. Seed 6 had 150. A caller was light below a quarter of the mean count, as every
device is that has just moved from another edge router.

**Fix.** A light caller must also send at most a 32nd of what the heaviest does (`new_caller_is_light_only_beside_a_much_heavier_one`).
That narrows the exemption. In a long, even overload the counts reach 128 to 256, so a new caller's first 4 to 8 requests still have it.

| Code | Seeds 1 to 70 below 0.8 | Lowest shares |
|---|---|---|
| Release 0.7.0 | 0 | 0.81, 0.90 |
| With the longer claims | 1 | 0.48, 0.91 |
| That, with a limit of 60 s instead of 1 s for [an Interest's age](answered-call-ran-again.md) | 1 | 0.76, 0.91 |
| With the fix | 0 | 0.90, 0.91 |

One seed in 70 is too few to prove the gain, since any change alters each seed's course. The evidence is the count of admissions.

**Cost.** Beside a flood of under 32 times its own rate, a caller has no exemption, only the preference for callers with few entries.

**What failed.** Seed 7 was first made an expected failure and replaced in the sweep. That weakened the test, and was reverted.
