# The edge routers' failure log

## Problem

An operator asks hours later why one device got a failure. Failures come in floods, exactly when the router has no time to
spare, and one faulty camera can produce more of them than all other devices together.

## Options

| Option | Why not |
|---|---|
| A ring buffer in memory | It is lost in the crash that the question is about. |
| The structured log on standard error | A blocked pipe stalls the event loop, and a search needs a log collector for 400 routers. |
| Four rotating 8 MiB files, written by a thread and searched on request | Chosen. Searching 400 nearly empty logs took 0.5 s. |

At about 300 bytes a record, a device that fails 1,000 times a second would replace the whole log in two minutes. So a device
gets a quarter of a file in full, and is then sampled once per code and second, with a count of what was left out. A test
checks that 50,000 failures of one device displace no other record and that their counts add up.

## A wrong guess

The first version built every record and let the bounded queue drop it, on the view that failures are off the fast path.
Expiring 3.6 million pending entries on one core then took 43 s, mostly in 14 allocations and a thread wake-up per record.
Busy replies under overload paid the same. The router now decides before it allocates: 10,000 records a second, and then
one per device, told apart by 1,024 hash buckets. The writer sleeps 10 ms between batches.
