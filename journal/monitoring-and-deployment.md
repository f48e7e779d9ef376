# Status, the dashboard and deployment files

## One status struct

Metrics, `nearfield status` and the dashboard need the same figures. Metric objects on the request path would cost atomic
operations and tie the protocol crates to a metrics library. The state machines count in plain integers, each node copies
them into one struct on request, and Prometheus text is rendered from that struct.

Days of disk left is a Prometheus rule, not a gauge: it needs hours of history, which a restarted node lacks.

## Polling against pushing

Pushing statistics would wake 559 mostly idle processes for ever and connect routers to controllers. Polling costs nothing
until someone looks. On a local cluster of 559 nodes without TLS, `status` took 0.18 to 0.25 s and the dashboard's data
was 86 kB.

The poll first ran on the controller's event loop, on the guess that 559 small requests are cheap. Over 26 polls the
controller used 4.5 s of CPU against 0.15 s for its peers, or up to 170 ms a poll. That thread also renews leases, so
the poll now has its own.

The same run plotted 7,000 requests/s for a steady 4,000 while the host was overloaded. Rates were divided by the time
between the starts of two polls, which is wrong when one poll is slow; a backlog in the load generator may also have
contributed. They now use the median response time. Neither change was measured again at 559 nodes.

## The hosts file

The first parser split on any separator, since no valid field contains one. Of 51 rewritings of the example file (encodings,
delimiters, quoting, extra rows and columns), it refused reordered and extra columns, and silently read a line break in a
quoted cell as another host. A file with a header now goes through a CSV reader. After that, 27 gave the same cluster, 22
were refused with a line and a cause, and the two without roles got the default roles.

Numbering nodes by their position in the file would rename them when a line is deleted, and a name ties a node to its disk.
So `init` reads its previous output, and never reuses a name that has a certificate, except for a controller's.

## Figures that were wrong

| Symptom | Cause | Change |
|---|---|---|
| "Merged 55%" for distinct requests, with one node killed and one paused | Every hop counted a resend that met its own first attempt, and the total was for the nodes' lifetime. | The edge router counts each result once, by the source in its trace. |
| p99 of 39.8 s for one call of 20.1 s | A bucket from 20 to 40 s | Sparse buckets that are 8% wide. Prometheus keeps the 31 old bounds, which are a subset: about 280 series per histogram on 400 routers are too many. |
| No p99 for a rare function | A window of 2 s | The window grows to 200 replies, or five minutes. |
| A dead controller shown as the leader | Followers remember it, and a Raft leader keeps its role without a quorum. | Only a controller that a quorum acknowledged within 2 s counts. |

A full disk or a few dead workers fail `status --wait` but not `/readyz`: the node still serves, and a load balancer or `fault restart`
should not give up on it. Workers that are starting count only until the first replacement, or a function that recycles its workers would
keep a large cluster from ever being ready.
