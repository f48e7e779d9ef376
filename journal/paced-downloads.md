# Many devices that download one result

Of 10,000 devices that asked for one plan of 6,000 containers, 11% failed on twelve machines ([full port](full-port.md)).

## Cause

An edge router sent every waiter the Data at once, and each device requested its whole window. That put about 3 GB into the
queues of the links that the devices share. Packets were dropped, TCP backed off, and a download without a segment for 3 s
failed.

To reproduce it on one host, the devices ran in a second network namespace, behind a veth pair that `tbf` limited to 100 MB/s
with 100 ms of queue. Twelve edge routers served them, and 120 other devices sent 200 OCR requests a second. A first attempt
with a user-space link emulator measured the emulator: the waiting devices' probes overran it before the plan had finished.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Queue the range requests at the edge router | A device of release 0.4.0 abandons a fetch after 4 s without a segment, whatever progress it gets. |
| A fixed rate | The router does not know the link's. |
| A fixed number of downloads | Devices with slow links of their own would wait for each other for minutes. |
| Delay the Data. One window of each result is in its *turn*, which ends with the download or after 100 ms. | The device's `Close` is the acknowledgement, so the link sets the rate. The plan had two turns. |
| The same, rounding the number of turns down | Chosen. With 2,000 devices behind 25 MB/s, the others' p50 during the download fell from 45 ms to 37 and 36, against 26 when idle (the first in a development build). |

Turns are for each result, so distinct results are not delayed. A connection counts once, so one device cannot take every turn.
At most 64 connections download one result, which matters if every download exceeds its turn. Waiting devices get progress.

## Measurements

Alternating runs of release builds. The host's load average was 48 to 105 on 32 cores, so the latencies are rough.

| | Before | After |
|---|---|---|
| Of the 10,000, with a result | 249, 727, 491 | 10,000 in each run |
| Time from the first result to the last; the link needs 32 s | | 39, 33, 35 s |
| Packets dropped at the link | 1,020,730; 637,309; 564,026 | 0 |
| Other requests that failed meanwhile | 30, 51, 19 | 0 |
| Their p99 before the plan, ms | 27, 43, 105 | 217, 174, 33 |
| Their p99 during the plan's run | 217, 653, 1,298 | 328, 353, 207 |
| Their p99 during the download | 1,701, 2,070, 2,159 | 406, 219, 237 |

**Missed:** the others' p99 is not within 20% of steady. It rises before any download has begun, so the likely cause is the nine
probes and four progress reports a second of each waiting device, which a failover within 300 ms needs. That was not profiled here,
and nothing was repeated on separate machines.

The cost: devices that each need over 100 ms start at ten a second on one edge router, so 75 of them start over 7.5 s. HTTP
downloads have no acknowledgement, and are not paced.
