# Tagged fields for the map and the control messages

## Problem

Messages were postcard, which is positional, and a map can lie in the middle of a Raft message. After
[one added field had stalled a rolling upgrade](map-fields-stall-rolling-upgrade.md), every later piece of state was hidden where
old nodes would not look. A review by an independent reviewer (a model) listed the places:

- a leading space, a tab and a final newline in a declaration;
- the three high bits of the entries of `Node::disk_generations`;
- trailers after a message, whose decoding errors became defaults;
- deletions of a version named `,time-mark=…`.

## Options

The map has 570 nodes in 6 zones and 950 copysets. Each deletion names a parameter digest. Times are the best of 7 runs, in one
process with the default release profile, on a 32-core machine that other builds kept busy, so only their ratios mean much.

| Encoding | Map, no deletions | 10,000 deletions | 100,000 deletions | Heartbeat |
|---|---|---|---|---|
| postcard (before) | 63 KB, 0.23 / 0.56 ms | 0.71 MB, 2.4 / 2.9 ms | 6.6 MB, 26 / 40 ms | 23 B, 0.3 / 0.2 µs |
| serde_json | 451 KB, 1.2 / 3.0 ms | 3.3 MB, 10 / 25 ms | 29.5 MB, 116 / 246 ms | 315 B, 1.0 / 1.5 µs |
| **rmp-serde, named** | 333 KB, 0.91 / 1.6 ms | 2.1 MB, 9.2 / 19 ms | 18.5 MB, 89 / 178 ms | 234 B, 1.0 / 0.9 µs |
| ciborium | 333 KB, 0.95 / 3.9 ms | 2.3 MB, 9.0 / 33 ms | 19.7 MB, 96 / 310 ms | 234 B, 1.0 / 2.0 µs |
| minicbor-serde | 333 KB, 1.3 / 2.0 ms | 2.3 MB, 10 / 15 ms | 19.7 MB, 102 / 140 ms | 234 B, 1.2 / 1.0 µs |

Each cell has the size, and the times to encode and to decode.

prost and minicbor's own derive would use numbers instead of names, and should come close to postcard's size. Neither was built or
measured: they need a second set of attributes on about 40 types, and adapters for openraft's, which have only serde.

## Decision

rmp-serde is the smallest and the fastest encoder of the four, and changes two functions. The cost is a map 3 to 5 times as large on
the wire. A node receives a whole map only when it registers or has missed a delta. When all 570 register at once, the leader
encodes for 0.5 s without deletions, 5 s with 10,000 and 51 s with 100,000, against 0.1, 1.4 and 15 s before. These are products of the
table's figures, not measurements. If such clusters appear, encode a snapshot once for all receivers.

Disks already held JSON, and keep it. The limits on declarations and deletions still count postcard's bytes, so that whatever
fitted before still does.

The declaration's three marks became keys of its JSON, rather than fields of `FunctionVersion`. About twenty places compare or copy
a declaration as a whole, and keep their meaning that way.

## Migration

Old data is read through frozen types. Letting the live types read it with `#[serde(default)]`, as before, cannot
tell a declaration of 0.4.0 from a new one, since the mark of a complete `calls` was the *presence* of a newline.

Log entries are converted one by one. Replacing each with a whole converted map would make the result independent of a controller's
position by construction, but would put up to 24 maps into a file that every change rewrites.

## Commands of another release

A command of 0.6.0 could still decode the new map, and would have written its whitespace into it. So requests name their wire version.
The other direction needs a question before the change, since an old node ignores the header and acts.

## The upgrade tests

The recorded clusters have 71 to 227 KB for each release with xz, against 218 to 594 KB with gzip, which does not find the other
replicas' copies. Three things tied them to the recording machine and had to go: certificates, which expire; absolute paths; and the host
locks, without which nothing proves a killed cluster's processes dead. The test presents them as those of an earlier boot.

Killing the first start repeatedly would exhaust the attempts of the pending jobs, correctly. So those starts have no node that
may run them.

The first version of the whole-cluster audit began its fault-free phase as soon as the nodes were ready, while the load still ran. One
of three runs then reported 125 connection timeouts. The three that it printed had been sent during the outage, by a client that its own retries had
put over 4 s behind. The phase now begins once those requests have ended.
