# Shedding load when an event loop is saturated

## Problem

Nodes refused work only when slots and queues were full. With hundreds of sleeping slots the CPU runs
out first. Three such compute nodes on one core completed 20,000 requests/s in one run and collapsed at
that rate in another. At 30,000/s almost no request got `busy`, and 83% missed their 2 s deadline. A
saturated zone router behaved alike.

## Options

1. **Each node measures its own loop's delay.** The backlog is in socket buffers, where the node cannot see
   its age, and reading a request in order to refuse it is half of a router's cost. Not built.
2. **A fixed window of unread Interests per link.** The delay would be the window times the number of links
   over the node's rate, so no one size suits 2 links and 133. Not built.
3. **The sending router measures the link with a probe,** which waits in the same backlog. Built. It needs no
   new message, so it also protects released nodes. A link under 320 Interests/s is not measured, which at
   port load is every link.
4. **A compute node stops lookups that are persistently late.** Built, after 3 proved insufficient.

I expected 3 to suffice. Alone, at 50,000/s (one run each), it turned 93% missed deadlines into 25% and 68%
`busy`, but results stayed at 7%. The nodes did read their Interests, and each held 13,000 in lookups, which
took the CPU from the claims. Queued jobs also repeated their lookups four times a second; a sweep now
repeats at most 128. That limit and option 4 were not measured apart.

Both detectors need late answers that persist, and high load. A pause, a lost quorum or a slow network at
ordinary load must not become `busy`, because that reply can hit a saved result.

## Measurement

`benchmarks/saturation.py ROLE --rate 30000`: 240,000 requests in 8 s, three alternating runs on a host
busy with other work. Thousands of replies.

| Saturated | Detectors | Results | Busy | Deadline missed |
|---|---|---|---|---|
| Compute nodes | without | 41, 42, 39 | 0, 0, 0 | 199, 198, 201 |
| | with | 77, 73, 74 | 141, 142, 136 | 22, 25, 30 |
| Zone routers (`--busy-loops 40`) | without | 23, 11, 11 | 0, 0, 0 | 208, 229, 229 |
| | with | 24, 42, 37 | 168, 174, 174 | 48, 24, 30 |

The load generator shared its cores with that other work, and reported late replies in four runs without
the detectors (8,478 to 84,935) and in two with them (8 and 355).

Between 9% and 20% still miss their deadline. Detection takes two probe round trips, in which the backlog
keeps growing; I did not check whether the misses are confined to that start.
