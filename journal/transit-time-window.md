# A window that tells a stall from an overload

## Problem

A five-minute test at 200 requests/s got 29 `busy` replies within 0.6 s while other tests loaded the host's disk. The same
[window](edge-window.md) also [relapsed](overload-relapse.md) in a real overload. It counted everything outside upload, queue and run as
backlog, so slow syncs closed it, to half of the few entries of a light load. And a second of prompt results removed it, whatever it refused.

Three new situations of `nearfield-sim load --compute-nodes 3` reproduce the refusals with the earlier window, for seed 0:

| Situation | `busy` before | Now |
|---|---|---|
| `slow-disks`: syncs take 200 ms for 4 s, at a tenth of the port's load | 189 of 544, and 95 afterwards | 0 |
| `process-stall`: compute nodes stop for 0.6 s; for 1 s, at a quarter | 9; 60 | 0; 0 |
| `disk-stall`: one sync takes up to 1 s, at a quarter | 0 | 0 |
