# A pipeline's traffic

Fifty cameras send one 186 KB frame, each with its own window. Eight crops of 46 KB make 0.55 MB of unique data. The
figures are TCP bytes between the nodes of a default local cluster, with heartbeats, from three runs of a dev build. The
two builds did not alternate, and other changes lie between them.

| | With a parent | With references on the device |
|---|---|---|
| Children use their parent's blobs, and results pass by reference | 20.2, 18.4, 18.6 MB | 7.5, 7.1, 6.5 MB |
| Also, repeated inputs over 64 KiB are pulled instead of attached | 4.2, 4.2, 3.7 MB | 3.3, 3.5, 3.7 MB |

The wrong guess was that intermediates were the traffic. The frame is under 256 KiB, so it travelled with each of 50
distinct Interests, and with each hand-off. A node caches only what it pulls. The edge router's part of the change and
the hand-off's were not measured apart. The limit leaves the 64 KiB image request as it was.

## The remainder

The next guess was that concurrent pulls of the frame on one node were most of the rest. Logging each transfer of ten runs
with references, after the change below, showed otherwise:

| Per run | MB |
|---|---|
| Edge routers to executors: three attached frames, and pulls | 0.87 |
| The copies that saving needs | 0.82 |
| Reads of references from another node | 0.36 |
| A crop's download by an executor in another zone that follows its run | 0.33 |
| Hand-offs: pulled frames; attached crops | 0.30; 0.16 |

A node did not cache an attached frame, although no later Interest brings it again. It now caches attachments over 64 KiB.
These are multiples of the unique data beyond two copies of each crop, from three alternating clusters of each release build,
with four runs on each. Other changes lie between the builds.

| | Before | After |
|---|---|---|
| References, a cluster's first run | 5.7, 6.9, 8.0 | 5.1, 6.1, 5.7 |
| References, later runs | 4.5 to 5.8 | 3.0 to 4.5 |
| A parent | 5.4 to 8.4 | 4.1 to 6.8 |

A fourth cluster, of a later build, gave 5.6 and then 3.5 to 4.5 with references, and 4.2 to 8.4 with a parent.

**Missed:** a first run exceeds the goal of 5. An edge router that has been idle for 5 s sends through a zone router, so each
attached frame crosses two links, which adds 1.0. Pulling it instead would save that, but add round trips just when links are
idle. One pull for all of a node's jobs was not built, since the frame already reaches each of the six nodes about once.

## How a child gets its parent's blobs

| Option | Verdict |
|---|---|
| The Interest names the parent's node, and the executor pulls from there | One hop instead of two, but a merged entry keeps only its first waiter's hint. Not built. |
| The gateway answers the executor's pulls | Chosen for NDN. It needs no new message, and every merged parent is a source. |
| Over HTTP, the gateway repeats a call that got `missing-blob` | It would log a failure for each first call. Not built. |
| Over HTTP, the gateway adds the blobs that the parameters name | Chosen, although it sends them for a saved result too. |
