# Why congestion outlasted a zone's return

## Problem

Twelve compute nodes with two workers each served 1,200 requests/s behind an emulator that carries 26,000 packets/s. The steady
load used half of that. In the 9 s after a lost zone returned, 23% to 64% of the requests got no result.

## Finding the cause

The emulator recorded every packet, and each was classified by its first message. Packets per second, in one run:

| | Steady | First 0.5 s after the heal | 2 to 3 s after it |
|---|---|---|---|
| All | 13,200 | 18,000 | 26,100 |
| Devices' probes and their replies | 780 | 1,120 | 2,630 |
| Edge routers' probes and their replies | 0 | 90 | 900 |
| Lookups, without their replies | 90 | 120 | 1,820 |
| Progress | 0 | 0 | 1,550 |
| Stores | 580 | 740 | 560 |
| Longest queue in the network, ms | 5 | 4 | 82 |

Reconnections and map versions were over within a second, with the network's queue at about 20 ms. They are only the trigger, which
is why pacing the catch-up had [gained nothing](zone-loss.md). Three reactions to a longer round trip then sustained it:

- **Workers idled.** A claim counted as at most 15 ms and started at most 25 ms early, while claims took 86 ms. So queues grew.
- **Every queued job asked both other replicas** for a saved outcome, and later claimed as well.
- **Every call older than 100 ms caused probes.** They backed off only above a round trip of 100 ms.

## Options

Requests without a result in the 9 s after the heal, with data on tmpfs and two runs at a time on a shared host:

| Change | Alone | All four except this one |
|---|---|---|
| None | 32% | 0, 0 with all four |
| The claim lead follows a lasting claim latency | 11% | 0 |
| A replica that knows nothing of an identity defers its lookup to the next sweep | 17% | 10%, 15%, 0 |
| The next probe waits ten times the last one's queueing delay | 24% | 5% |
| Gap reports are renewed together, so that they share packets | 33% | **0, 0, 0** (chosen) |

Gap reports are a tenth of the packets during the cut, so I expected the fourth to matter. It was dropped. The first stays although
one run passed without it, because slow disks or links would otherwise idle workers at any load (`nearfield-sim load slow-replicas`).

The experiment skipped the lookup altogether. A lagging replica could then refuse a saved result, so the final version only defers it,
and not when the deadline or a progress report is near. The probe back-off was at first up to 1 s, which broke the 300 ms
failover on a link that had just been congested. It is now at most 1.5 probe intervals. Unless stated, figures here are from before that cap.

The final version has less margin than the experiment:

| Version | Without a result after the heal |
|---|---|
| Lookups deferred by up to 250 ms. It reported progress before the lookup had ended, so it was rejected. | 0, 0, 0, 0 |
| By up to 200 ms, on a busier host | 0, 5%, 8%, 11%, 0, 5% |
| And a replica that has seen no claim repeats no lookup, at a load average of 47 to 77 | 0, 7%, 6%, 0.6% |
| The same, one run at a time | 0.00%, 10.99%, 6.74% |
| With the cap on the back-off (final) | 12.10%, 8.77%, 0.00%, 16.77% |

Even without a failure, p99 is 200 to 400 ms for up to 3 s after the heal, against 55 ms when steady, since the trigger remains.

## Out of CPU time

Eight edge routers and three compute nodes with TLS shared two cores, and 600 devices ran on others. One run, with all four changes:

| Offered per second | 4,000 | 5,000 | 7,500 | 15,000 |
|---|---|---|---|---|
| Results per second, in the second half of each step | 4,080 | 5,050 | 5,790 | 7,320 |
| Executions per second | 1,970 | 2,410 | 2,520 | 2,340 |
| `busy` | 0 | 0.9% | 24% | 52% |

Results exceed the highest rate because repeats are cheap. At 15,000 the generator fell 1.5 s behind and sent only 12,700 a second, so its
results are overstated; the executions are the servers' own count. The simulator, with four times the devices, went from 2,224 to 2,340 results a second at 1.5 times, both 91% of
the highest rate, and from 35% to 39% at three times, in seconds 6 to 16. With the cap they are 92% and 37%.

## What each mechanism gains

`nearfield-sim load` with six compute nodes and one part switched off. Figures are results per second, for seed 0 unless three are given.

| Without | Effect | Decision |
|---|---|---|
| The claim lead's tracking | Slow replicas: 3,678 → 2,789 | Kept |
| Overdue entries as samples of the window | 1.5 times the CPU: 1,154 → 160 | Kept |
| The window's limit after refusals | Twice the workers' capacity: 5,669 → 5,260, with twice the images | Kept |
| The window's small step | The same: 5,669 → 5,250 | Kept |
| The window's reservations for offered inputs | 1.5 times the CPU: 21%, 11% and 7% less in seconds 1 to 6, then 10%, 2% and 5% more | Kept, for the first seconds |
| The routers' retry budget | 3 s after a CPU shortage: 2,163 → 2,140 | Kept as a bound |
| The devices' budget for dials; their 1 s pause after a late probe; their back-off while no call advances | Each within 8% from second 6 of an overload. With all three off, and shares from every zone router, the emulated return lost 0, 0.01% and 26%. | Kept |
| No dial for slowness after `busy` | Three times the CPU: 461 → 407 | Kept |
| The 4 s before a device's third dial, with 1 s instead | Three times the CPU, seconds 1 to 6: 25%, 20% and 21% less | Kept |
