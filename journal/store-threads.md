# Keeping the event loop off the disk, on a supported API

## Problem

Release 0.3.0 reached into `lsm-tree` for two things: a second version lock, so that reads did not wait for a manifest's sync,
and the addresses of values, for an index of 14 bytes per outcome. The dependency was pinned, and the default index ended at 21
million outcomes, ten hours of one node. The event loop still made each `pwrite` and each cold read itself, and 512 of those for
one catch-up listing. On tmpfs it also synced, which hid two wake-ups per sync from every benchmark.

## Options

| Option | Verdict |
|---|---|
| fjall with its own journal on a storage thread | Not built again. Its journal [lost to our log](storage-engine.md) on a shared disk, its major compaction is hidden API too, and it needs a migration that rewrites every store. |
| RocksDB | Not built. It has every feature that we need, but we expected its C++ build to exceed the CI budget on two cores. |
| Every lookup on a storage thread | Not built: two more wake-ups on two replicas for each new request. |
| **Our log, `lsm-tree`'s documented API on background threads, and a Bloom filter** | The files do not change. |

`get` and `scan` stay synchronous and always right. The engine first asks `prefetch`, and parks the input if the answer is no. A
site that forgets to ask is slow, not wrong, and the model check needs no new state. In 300 s of load on three nodes, the only
reads on the event loop were three scans per node at startup. Another run added 1 MB results, expiry, the repair of an empty disk,
stored reads and a deletion, and made none.

The store still knows the names of the engine's directories, the checksum in `current`, and for
[salvage](failed-syncs-and-salvage.md) the layout of a value record.

## What it costs

The limit was 10% of the image request's CPU. `benchmarks/images/compare.py`, case `4x16KiB-tls`, on one shared real disk with
about 3 cores of vCPU wait, three alternating runs of 0b4c398 and of 6d7d4db before it. The commit also adds
[compression](result-size.md).

| | Hidden API | Documented API |
|---|---|---|
| Server CPU per distinct request, µs | 3,414, 3,664, 3,412 | 3,501, 3,493, 3,547 |
| p99 beyond the work, ms | 18.2, 32.2, 16.7 | 18.7, 16.5, 20.8 |

The medians differ by 2.5%, within the spread. The store alone, on a host with a load average of 35 to 140:

| | Hidden API | Documented API |
|---|---|---|
| CPU per result, loading one million on tmpfs, one run | 15.5 µs | 20.0 µs |
| Flush threads per execution in a running cluster, three replicas | 6–8 µs | 22–37 µs |
| Stored key in the page cache, p50 | 9 µs, on the event loop | 16 µs, plus two wake-ups |
| Absent key, p50 | 1 µs | 1 µs |
| Event loop in the store, p50, real disk, three runs | 14, 16, 10 µs | 7, 5, 4 µs |
| Resident memory of a compute node after 300 s | 39 MiB | 72 MiB |
| Memory per outcome | 14 bytes | 1.6 to about 7 bytes |

## Two threads and one manifest

Returning space needs a compaction of the whole tree, which must not hold up flushes. But a job can fail after its rename of
`current`, and the engine's next commit then truncates that manifest. So jobs take a commit lock, and after a failure none commits
until the engine has been reopened. The engine's only hook that can abort a compaction is the filter call per entry. A major
compaction therefore releases the lock when it starts, and takes it again at the checkpoint, which is the tree's last key.
Reopening also deletes partial files, which replaced our own rollback.

## The cost of a sync

A C loop wrote 450 bytes 2,000 times by each method in turn, on ext4 without a journal, at a load average of 44. Three runs:

| Method | File prewritten in | CPU per sync, µs | p50, µs |
|---|---|---|---|
| `pwrite` and `fdatasync` | 8 KiB writes | 86, 86, 83 | 327, 321, 304 |
| `pwrite` and `fdatasync` | one 8 MiB write | 162, 166, 147 | 413, 415, 380 |
| `O_DSYNC` | one 8 MiB write | 132, 141, 130 | 387, 378, 359 |
| **`O_DSYNC`** | 4 KiB writes | 84, 84, 80 | 327, 328, 302 |
| `O_DSYNC` and `O_DIRECT` | | 81, 84, 78 | 319, 318, 300 |

We expected the saved system call to matter, and it did not. What mattered was an accident: the new rewrite of the log at startup
was one large write, which left 2 MiB folios in the page cache, and each sync walked a whole folio. Recovery now drops those pages,
and the first write to each page is padded to its end, so that the kernel need not read it. `O_DIRECT` gains nothing here and does
not work on every file system. It might gain on a device with FUA, which we do not have.

## Wake-ups

Each request has four syncs, and each sync woke the sync thread and then the event loop. A coordinator's own grant and store also
wait for another replica's vote, whose arrival wakes the loop anyway. So the loop polls for completed syncs in every batch, and asks
for a wake-up only if a reply waits for nothing else.

We hoped for two of about fifteen wake-ups per request, at 100 µs each. It gave less. Three simultaneous pairs of clusters with six
compute nodes, on one real disk, under `nearfield bench --rate 2400`, at a load average of 40 to 55:

| Per execution | Always wake | Wake on request |
|---|---|---|
| Sleeps of the event loops | 6.8, 5.5, 3.1 | 6.0, 5.2, 2.8 |
| CPU of the event loops, µs | 697, 605, 431 | 672, 600, 411 |
| CPU of the sync threads, which should not change, µs | 358, 297, 209 | 334, 293, 201 |

So it saves a tenth of the sleeps, and no CPU that we can tell from noise. On tmpfs, on an idle 8-core machine with the image request,
three alternating runs showed nothing: 1,360, 1,160 and 1,149 µs before, and 1,288, 1,244 and 1,325 after, while the unchanged routers
moved in proportion. Our guess is that such a sync ends before the loop has gone to sleep. In those runs the sync threads took 110 to
135 µs per request, and 315 µs in one run on a real disk.

`io_uring` could remove the other hand-off, but a buffered synchronous write goes to a kernel worker thread, and some container
runtimes forbid it. `sync-cost.md` tries it.
