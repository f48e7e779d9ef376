# The dashboard was green during a hang, and red during a planned restart

An independent tester (a model) found these in a browser on 0.6.0.

## A hang that no router logged

`nearfield call` starts its 3 s progress timer before it has connected, so it fires a few milliseconds before the edge
router's, and the command exits. The router recorded nothing for a closed face: 2 of 12 timeouts were logged. It now records
a progress timeout all the same, and 24 of 24 were.

- A later timer in the client would use up the margin of the failure notice, and help no HTTP client with its own timeout.
- Recording every failure of a closed face would blame a version for its callers' departure: a node answers abandoned work
  with `deadline-exceeded`, and a detached caller leaves on purpose.

A version that hangs without `progress = "reported"`, and whose callers all disconnect before their deadlines, therefore turns
red only when three runs have reached `max_runtime`.

## Saved results hid a hang

Any result reset the count of failed calls. Now only a run's does. Ignoring saved results altogether would make an outage of
devices that poll with short deadlines and collect the saved result later, so such a result removes its own request's failure.

## The leader's restart

The witness's resignation falls silent until the others hold an election, which takes about 2 s and is as leaderless as a
crash. openraft's transfer was rejected there, because it ends the followers' leases, on which `has_recent_quorum` relies. A
process that exits can end its state machine's leadership for good before the transfer, so nothing relies on them. It reports
itself as the leader until its successor has committed an entry, so that a poll during the vote finds one.

In five restarts of a debug build on a loaded host, the leader exited after 70 to 102 ms, and the page was never red. That
needed a second fix: the page was red at once when the restarted controller was the one that served it.

## Stale data

The page polled 2 s after each response, and a poll takes 1 s longer if any node is silent, so a 3 s timer would have fired
during every such fault. It now polls after 1 s. The controller reuses a poll for 1.5 s, so one viewer causes no more polls of
the nodes than before. In three pauses of the controller, the page was stale after 2.2, 2.6 and 2.9 s.

## A job between its retries

It is in no node's queue, and the replicas take turns to start it, so no node knows that it waits. Its first live replica
counts it as pending, the node that queues or runs it as scheduled, and the overview adds the difference to `queued`. The
first version counted 10 for 8 jobs, because a job that was handed to an idle node is a plain call there.

## At the port's size

With a generated overview of 570 nodes, an update took 36 to 58 ms in headless Chromium on the same host.
