# Refusals that a router should not have passed on

The [independent check](independent-check.md) saw one `busy` for a saved result, and one `unavailable`
from a restarting edge router, in 1.1 million requests.

## Busy without a lookup

A full node refuses an Interest without `MAY_QUEUE` before any lookup, trusting the router to ask again
([hedged-quorums.md](hedged-quorums.md)). The router kept every refusal as the reply of last resort, so
this one became final whenever the search ended early. Two such endings have tests: the remaining next
hops close, or four answer `unavailable` while a suspected node still holds the first Interest. The
check's request took 430 ms, two suspicions, just after two nodes lost power. That fits the second
ending; the logs cannot prove it.

| Option | Outcome |
|---|---|
| Look up before every refusal again | Rejected: up to seven lookups per request, from which overloaded runs did not recover |
| Mark unchecked refusals in the Nack | Unnecessary: the router knows which flags it sent, also to a released node |
| Never keep such a refusal as the reply of last resort | Built. The waiters get the earlier failure, or `unavailable`. |

The random-event test now requires a `MAY_QUEUE` refusal behind every busy reply. Reading the compute node
for the same fault found two more ways. Queued jobs could fill `max_pending_identities`, and now leave a
quarter of it. A claim that a drain suspended between two rounds answered busy, and now looks up first;
that one has no test of its own.

## No route yet

| Option | Outcome |
|---|---|
| Open the listeners only once there are routes | Rejected: it hides `/healthz`, and does nothing for a router that loses its next hops later |
| A queue of raw requests in front of the PIT | Rejected: it would repeat the PIT's deadlines, limits and drain |
| A PIT entry without a version, admitted again when routes arrive | Built. The version switch already had that path. |

Waiting always would turn a lasting outage's immediate `unavailable` into a delay, and keep HTTP callers
from trying another edge. A request therefore waits only within 1.5 s of a start or a route change.
