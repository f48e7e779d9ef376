# CPU time and bandwidth in the simulator

Release 0.4.0 passed every simulated overload and collapsed on real machines. In the simulator a refusal or a resend was free, so
the feedback that causes a collapse did not exist. Runs on separate machines cost 5 core-hours a minute, and differ from each other
by more than most changes gain.

## The model

| Part | Model | Source |
|---|---|---|
| Router | 35 µs a wake-up, 15 µs a frame, 1.8 ns a byte, 0.7 ms a handshake | 22 cores of edge routers at the port are 5.5% each; the model gives 5%. The handshake is an estimate. |
| Compute node | The same, with 20 µs and 2.5 ns | 27% of a core with its other threads; the model's event loop has 21% |
| Event loop | Reads 128 KiB of each socket per batch, then its timer, then writes. Its clock advances meanwhile. | The reactor |
| Links | 1 to 3 ms one way; 10 Gbit/s, or 1 for a device | First-seen p50 is 40 ms, as on real machines |
| Shared uplink | A FIFO of 200 ms that drops; slow start and a doubling retransmission timeout | The emulated uplink |
| Zone routers | Half a core for every 17 compute nodes | The port's backed up at well under a core each |
| Stalls, optional | 30 ms at random | At 1% of the time, steady p99 is 66 ms, as on real machines, instead of 48 |

Images are 64 KiB of real bytes, because several limits count bytes. Receive buffers are unbounded, and devices and disks take no CPU time.
The fault suites have no processors or link rates, so their seeds run as before.

## Release 0.4.0 against this code

The same simulator was applied to a checkout of 0.4.0. Each cell has the share of requests with a result, and the first-seen p99 in
milliseconds where over 99% have one. Seed 0, 12 compute nodes, no stalls. Steady p99 is 48 or 49, with 0.65 or 0.66 Interests at compute
nodes per request.

| Situation and phase | 0.4.0 | Now | Interests per request, before and now |
|---|---|---|---|
| Zone cut off, seconds 1 to 4 | 99.993%; 244 | 99.993%; 61 | 0.86, 0.67 |
| Seconds 4 to 15 | 99.996%; 91 | 99.996%; 59 | 0.85, 0.69 |
| First 3 s of its return | 99.965%; 73 | 100%; 58 | 0.80, 0.74 |
| 80% busy, zones at 45, 33 and 22% | 99.4%; 1,664 | 100%; 62 | 1.01, 0.63 |
| 90% busy | 98.3% | 100%; 66, with 0.07 hand-offs per request | 1.23, 0.64 |
| After 3 s without CPU: seconds 0 to 3; 3 to 6; 6 to 12 | 9%; 7%; 12% | 92%; 100%; 100% | 1.34, 0.67 in the second phase |
| After 3 s of a slow uplink, likewise | 46%; 52%; 77% | 97%; 100%; 100% | 1.04, 0.86 |
| One edge router 50 ms slower, after 10 s | 100%; 144 | 100%; 51 | |
| One short of CPU, after 10 s | 100%; 214 | 100%; 59 | |
| 1.5 times the highest rate: share of that rate, seconds 1 to 6; 6 to 16 | 0.4%; 0% | 43%; 68% | |
| 3 times | 0.2%; 0% | 19%; 44% | |

| 48 compute nodes, stalled 4% of the time; steady p99 84 | 0.4.0 | Now | 0.4.0 on real machines |
|---|---|---|---|
| Zone cut off, seconds 4 to 15 | 97.2% | 99.999%; 97 | 95.1% to 96.6% |
| First 3 s of its return | 95.2% | 100%; 94 | 94.0% to 97.3% |
| 80% busy | 99.7% at 1% of stalls | 100%; 100 | 91.1% to 94.9% |
| 90% busy | 94.2% at 1% of stalls | 100%; 104 | |

The few failures during a cut are `deadline-exceeded`, in both releases. I take them for repeats of requests that were running in the lost
zone, whose claims last until their nodes' leases end, but did not trace them.

## How far to trust it

- Without any fitting to them, it gave the real figures of a zone loss on 12 nodes (p99 about 240 for three seconds, then 60 to 90, and five
  `unavailable` at the return) and of an edge router that is 50 ms slower (144 against 145).
- **The collapse after a zone loss needed fitting.** With even zones, full-speed zone routers and no stalls, 48 nodes lost nothing. Uneven zones and
  half-speed zone routers with 1% of stalls saturated those for seconds, and still lost nothing. At 4% they stayed saturated. So that figure shows the
  mechanism, and predicts no percentage.
- **It understates the loss at 80%**, and **overstates that of an overload**. The real measurement of 75% and 61% ran on eight cores. Here 2,400
  devices share 1.8 cores, and one more handshake for each takes a second of them.

## What it found

- At three times the highest rate, every refusal came after its deadline, so no device saw `busy`, and all kept attaching images. A missed deadline
  now starts offers too: 83 results a second became 452, on six nodes. The first 3 s after a slow uplink went from 92.7% to 96.9%.
- **An overload still misses the goal of 90%.** A shed request goes on to its replica, in case its result is saved. That is six frames, or 100 µs, and
  105 µs more with its three wake-ups, against 740 µs for the mean served request. By calculation, 81% to 92% can then be served at 1.5 times, and 23%
  to 67% at three times. Only a refusal at the edge router would be cheaper, and it would refuse saved results.
- **An edge router that is short of CPU keeps some devices**, so p99 is 59 to 67 against the goal of 59. Devices leave until it is about 55% busy. It then
  answers a probe promptly, but still takes many milliseconds for each image.
- The overload suite found a loop of claims under an unreliable runtime, and an edge router's window that refused a device within its share.

## The fairness bound of a flooded node

On 0.4.0, 4 of 120 seeds with a flooding device missed the bound of twice the idle p99, by 1% to 8%, all with runs of 5 ms. In seed 136 the other device
sent six requests in 6 ms. Only a job whose caller had nothing queued could take a worker ahead of earlier grants. The later ones claimed at once, and
then waited behind eight grants of the flood: 9 ms, nearly two runtimes. Now every job of a caller with at most an eighth of the queue goes ahead.
Seeds that miss this bound went from 3 to 0 of 120, on builds that also differ in the edge router's window.

## Mistakes

- A process on a shared processor ran each batch to its end, so one router with a backlog starved all others for seconds. It is now preempted after 2 ms.
- Raising the load on one cluster until it failed left that cluster collapsed for the measurements that followed. Each rate now gets a new one.
- Devices that start with the cluster leave zones that are not ready, and return during the steady phase. They now start last.
