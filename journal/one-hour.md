# The target's load for one hour (0.7.0)

**Question.** Do three dense nodes with large stores serve the frame mix for an hour, with retention, deployments, a node's loss and its
return with an empty disk, and does their memory level off?

```sh
benchmarks/operations.py soak --storage-benchmark EXECUTABLE
```

One run of commit 2fc97319 with thin LTO, at 1,875 first-seen requests/s per node and 11,250 requests/s in all. Each store began with 10 million results that
never expire, and the frame mix's results had a retention of 10 minutes. The load paused for about 30 s after every five minutes, while the generator checked
its records and hashed the next images.

**The host was not quiet.** Compilers and tests ran on 20 of its 32 cores at a lower priority, with a load average of 70 to 270, and shared its disk. A second host would have been better. The
floor's few system calls suffer less from that than a request's many threads, so the ratios are probably higher than on a quiet host.

| Minutes | Event | Without a result | Crops' p99; floor; ratio | Frames' p99; floor; ratio | Edge routers, MiB | Zone routers | Compute nodes | One store, GB |
|---|---|---|---|---|---|---|---|---|
| 0 to 5 | | 0 | 44; 27; 1.61 | 56; 28; 1.97 | 146 to 155 | 27 to 29 | 373 to 433 | 3.9 |
| 5 to 10 | | 0 | 61; 29; 2.08 | 79; 29; 2.71 | 145 to 162 | 27 to 29 | 406 to 485 | 4.5 |
| 10 to 15 | 7 deployments | 0 | 50; 29; 1.71 | 74; 30; 2.47 | 153 to 163 | 27 to 29 | 432 to 468 | 4.6 |
| 15 to 20 | | 0 | 57; 31; 1.81 | 96; 32; 2.99 | 145 to 166 | 27 to 29 | 426 to 497 | 4.7 |
| 20 to 25 | A node is killed | 67 | 56; 29; 1.93 | 87; 30; 2.89 | 144 to 167 | 29 to 43 | 439 to 520 | 4.6 |
| 25 to 30 | A node returns with an empty disk, repaired in 37 s | 3,006 | 78; 32; 2.43 | 128; 33; 3.92 | 151 to 163 | 29 to 42 | 468 to 505 | 4.5 |
| 30 to 35 | | 0 | 62; 29; 2.10 | 89; 30; 2.98 | 152 to 169 | 29 to 42 | 459 to 528 | 4.5 |
| 35 to 40 | 7 deployments | 0 | 97; 31; 3.12 | 137; 32; 4.27 | 154 to 166 | 29 to 42 | 478 to 519 | 4.6 |
| 40 to 45 | | 0 | 62; 30; 2.07 | 108; 31; 3.45 | 157 to 170 | 29 to 42 | 506 to 545 | 4.7 |
| 45 to 50 | | 0 | 62; 31; 1.97 | 103; 32; 3.19 | 151 to 170 | 29 to 42 | 506 to 542 | 4.7 |
| 50 to 55 | | 0 | 61; 30; 2.03 | 100; 31; 3.19 | 148 to 161 | 26 to 38 | 498 to 534 | 4.6 |
| 55 to 60 | | 0 | 92; 32; 2.88 | 130; 34; 3.84 | 147 to 164 | 26 to 38 | 512 to 591 | 4.8 |

Of 40.5 million requests, 99.992% got a result, against the aim of 99.999%. No answer was wrong, and no reply was late or missing.

- **The kill** cost 67 requests, which got `deadline-exceeded`. That fits the requests that the node had claimed, which wait for its lease to end.
- **The return** cost 3,006, which got `busy`. The node copied 4.2 GB at about 120 MB/s. [One cause of such refusals](catch-up-saturates-the-event-loop.md) was
  removed afterwards, and the hour was not repeated.
- **Routers level off.** Edge routers stay between 144 and 170 MiB, and zone routers rise only at the failover, which fills their content stores.
- **Compute nodes show no plateau.** They rose from about 400 MiB to about 520 in 45 minutes and then stayed there, but one had 591 in the last sample. The cause was not examined.
- **The stores level off** at 4.6 GB once the retention has passed.

## Two reported duplicates

The checker reported two `duplicate_execution` violations in the period of the kill. The execution logs have 13 requests that ran twice in it. Each first
ran on the killed node within its last 16 ms, and once more at least 13 s later, after the controllers had declared that node dead. Those reruns are permitted.

The checker asked `/proc`, at the end of the period, whether the first run's process ID still existed. This host has 32,768 IDs and reused them quickly. Two of
the killed workers each had exactly two of the 13 runs, so one reused ID explains the count. That is inferred, since the report does not keep the ID. The checker now
also compares the process's start time.
