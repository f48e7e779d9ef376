# Submitted jobs

## Problem

A detached call lives in one node's memory. A crash lost 1 of 5 queued plans, and acceptance read `deadline-exceeded`.

## Options

Only the last was built.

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

## Open

15 of the first 2,000 seeds of `jobs` still fail: 148, 164, 257, 356, 609, 634, 885, 1091, 1248, 1532, 1638, 1653, 1775, 1802, 1906. In those that I read, a
cancellation that overlaps a fault gets a reply that does not match its effect.
