# Moving queued jobs to idle workers

## Problem

A router chose a queue once. Twelve requests of 50 ms that arrived while one of three workers ran for 8 s were queued behind
that run and missed their 2 s deadline, although the other two workers were idle after 50 ms.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Queue in the routers, and let nodes ask them for work | A zone has 133 edge routers, each with a few requests. Fair shares and deadlines need one queue per node. |
| Return a waiting job to its router, which searches again | The job loses its position. Under overload every job would search repeatedly, and carry its image each time. |
| Keep the job, and let its router send a copy elsewhere | The router cannot know when another node becomes idle, so it would poll. |
| Compute nodes announce backlogs to each other, and an idle one asks for jobs | Chosen. Nothing moves until a worker is idle, and routers need no change. |

## Design

The handoff is an ordinary Interest that must not queue. The receiver treats the sender as a router, so admission, attachments,
progress, cancellation and pulls of large inputs needed no second implementation. The sender keeps the waiters and the ticket.
A refusal, a closed link or 750 ms of silence returns the job to its position, and claims decide who runs.

A backlog is announced after 20 ms, to eight nodes at a time, at intervals that double from 100 ms to 1 s. A cluster at the
port's load seldom has a backlog that old, and an overloaded one sends eight messages per node and second.

With it, the burst above has a p99 of 0.28 s. Two of its twelve requests get `busy`, because one slot has eight queue positions.

## Mistakes

- **Uploads counted against idle capacity.** A node that was waiting for another's upload of the same frame therefore never
  asked for that job.
- **The sender left the upload election.** The other zones then pulled the frame from their devices again. It now stays, and the
  receiver pulls from the sender without waiting for the election.

## Lookups

The replicas know saved and running work, but queued work may be on any node. A lookup that the replicas cannot answer
therefore asks every node, and then the replicas again, in case the work finished in between. Registering each queued job with
its replicas would make lookups cheaper, but would add messages to every queued request under overload, and lookups of pending
work come at the rate of people. Cancellations use the same query.

The announcement rules above were replaced by [work-stealing.md](work-stealing.md), and the lookups by [lookup-and-cancel.md](lookup-and-cancel.md).
