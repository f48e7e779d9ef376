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

Not tried: one pull for all of a node's jobs that need the same blob at once. That is probably most of the remainder.

## How a child gets its parent's blobs

| Option | Verdict |
|---|---|
| The Interest names the parent's node, and the executor pulls from there | One hop instead of two, but a merged entry keeps only its first waiter's hint. Not built. |
| The gateway answers the executor's pulls | Chosen for NDN. It needs no new message, and every merged parent is a source. |
| Over HTTP, the gateway repeats a call that got `missing-blob` | It would log a failure for each first call. Not built. |
| Over HTTP, the gateway adds the blobs that the parameters name | Chosen, although it sends them for a saved result too. |
