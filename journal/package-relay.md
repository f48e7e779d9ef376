# Getting a package to every node

## Problem

A 200 MB model must be ready on 150 nodes within three times one node's transfer and load. Uploading to each node takes
150 transfers, and a whole-file binary tree takes 2 per level, about 14.

## Options

The costs are calculated, in transfers of one package. Only the chosen design was built.

| Option | Cost | Verdict |
|---|---|---|
| A chain of 1 MiB chunks | 1.75 | One slow node delays all after it. |
| One binary tree of chunks | 2.1 | With the upload, that is above 3. Half of the nodes upload nothing. |
| **A binary tree per chunk, rotated by its digest** | about 1.2 | A unit test finds no node of 150 that uploads over 1.25 packages. |

A request for a chunk that the parent is still pulling waits at the parent. Answering `Missing` would send every child to
the keepers at once. The fetcher's stall timeout of 1 s moves a request to the grandparent and then to the keepers, so a
dead parent needs no other handling.

**No archive.** A tar file would need a second copy on disk, an unpacking step, and checks for links and paths. A manifest
of regular files has only the paths to check. Chunks are written into their files and served from there, and a new version
takes the chunks that it shares from the old one.

**Upload, then stage.** Relaying during the upload would save one transfer, but a slow uplink would trip every stall
timeout, and a crash would leave a version in the map without its files.

**Requirements** go to a `--target` directory and not to a virtual environment: it can be renamed into place, and the
interpreter keeps the worker library that is installed on the node. Ranges are refused, since two nodes could resolve
them differently.

## Measurements

All nodes shared one 32-vCPU host at a load average of 30 to 99, with TLS. Quiet runs alone ranged from 25 to 130 ms, so
only large effects show. Each cell is the first-seen p99 in ms of three alternating runs of `benchmarks/operations.py deployment load`,
with three nodes and 400 requests per second.

| Variant | Quiet | Deploying |
|---|---|---|
| 1 MB model, in memory | 25, 25, 31 | 26, 25, 62 |
| 200 MB, in memory, 16 chunks in flight | 28, 30, 33 | 31, 68, 44 |
| The same with 4 chunks | 29, 26, 31 | 39, 28, 60 |
| 200 MB on disk, one sync at the end | 34, 30, 50 | 79, 95, 82 |
| The same with a sync per chunk | 41, 88, 55 | 60, 52, 74 |

The switches cost little; moving and loading the model costs the rest. A smaller window, guessed to shorten the event
loop's turns, showed no gain and was dropped. The sync per chunk was lower in each round and was kept. With it, six nodes at 1,000
requests per second in memory went from 32–36 ms to 82–377 ms, so the goal of under 20% is missed on this host. A limit on the
relay's rate has not been tried.

Deploying to all nodes took 1.4 to 1.9 times as long as to one with 12 nodes and 200 MB, and 3.2 to 10.8 times with 150 nodes
and 20 MB. One host encrypts, hashes and loads all 150 copies, which is the likely cause; it was not profiled.
