# Submitted jobs

## Problem

A detached call lives in one node's memory. A crash lost 1 of 5 queued plans, and acceptance read `deadline-exceeded`.

## Options

The last was built first, and [the disk](#copies-on-disk) added later.

| Option | Assessment |
|---|---|
| Store the request like an outcome | It would survive a power loss, but needs a disk format, catch-up, merging and deletion: recovery rules for a second kind of record. |
| Queue a detached call on two nodes | Takes two queue positions, and a rolling restart removes one copy after the other. |
| The edge router retries | Moves the single point of failure. |
| Replicas keep a copy in memory, and stand in for a device that retries | Chosen. Claims already make any number of retries safe, so P3 and P4 need no new argument. |

One periodic announcement copies the request, repairs a restarted replica, and shows that a job exists. A submission has an identifier, and nodes remember
ended ones, so that a paused holder cannot spread a cancelled job again while a new submission of the identity still works. A replica that does not run the
function asks for a work-stealing offer, and makes the offering node a holder.

`submit` passes the same admission as a call. Accepting more than the queues hold would need a second scheduler.

A detached call keeps the code `deadline-exceeded`, which programs for 0.4.0 catch. Its message now says whether a node has the work.

## What the simulator found

21 of the first 200 seeds of `jobs` failed. The seven that I read were all about cancellation.

- A paused node read a delayed `submit` just before the cancellation's questions, and ran it. Those now also make an existing job confirm its callers.
- A cancellation succeeded while a silent node held the claim. I had guessed that a holder's knowledge of recent jobs was enough. Requiring a
  job that had learned that nobody else runs the work still failed 51 of 2,000 seeds, mostly because a silent node started its own queued job on its return. A
  submission's cancellation is now `unavailable` while any node that it asks is silent.
- The check was wrong twice: it took a crash's tombstone for an outcome, and a cancellation that timed out for one without effect.

Those corrections had also excused a lost job after any crash of a worker. With them made exact, the remaining failures led to the [fence](lookup-and-cancel.md).

## Copies on disk

With copies only in memory, stopping `nearfield up` or a power loss dropped accepted jobs silently. Each holder now syncs its copy before it acknowledges it, 2 MiB for each sync, in the table of segments.
The table of metadata would have doubled the memory, since the store mirrors it.

The risk is the opposite fault: a node that was down during a cancellation returns with the job. My first rule needed no tombstones: a copy from the disk counted once a second replica had it, and was
deleted once two lacked it. An independent audit then lost 9 of 14 jobs, because one replica had never had them and another returned with an empty disk. Absence proves nothing. So ended submissions now leave a
tombstone, which a commit syncs, and a copy from the disk counts once every replica has answered without one.

With site power losses in `jobs`, 114 of 4,000 seeds failed: one running replica answered `not-found` for a job on the other two's disks. That reply now needs a quorum too.

Copies could also fill a small store, which then granted no claim to the jobs that would have freed it. A node now refuses a copy unless four times the size of all its copies is free.

## A copy that no replica knew

One of 100,000 `jobs` seeds started a cancelled job. After a power loss, the only copy was on a node that is no replica. The replicas had answered it,
and the cancellation came in the second before it spread, so nothing named it. My first guess, an answer during the cancellation's lock, was wrong.
A fence now removes a copy from the disk until another node has one.
