# First use of the device libraries

The C, Java and TypeScript libraries, HTTP/2 and the HTTPS options had been used only by their authors. An independent tester
(a model) built and installed the packages from the manual, and wrote callers outside the checkout. The cluster was a debug
build on one oversubscribed host, with TLS, tokens and a Python worker that returns its image's SHA-256 and a random run ID.

Every caller compiled and worked at the first attempt, and no call got a wrong result.

| Client | Lines of a complete program that sends an image |
|---|---|
| C | 16, with `#include`s, error handling and freeing |
| Java | 11 |
| TypeScript in Node.js | 5 |
| curl | 1 command |

## What was tried

"All" means C, Java, Node.js, Chromium and curl over HTTP/2. Chromium verified the certificate against an imported root.

| Trial | Clients | Outcome |
|---|---|---|
| An image, progress, a deadline, submit, lookup, cancel, a reference | all | As documented |
| An error with `error_retention = "3s"` | all | The same error at once, and a new run 6 s later |
| A named version, and a canary with 50% | all | The plain label, and the same version for every client |
| One image from every client at once | all | One run |
| An edge router killed or paused during that run | all | One run. The libraries failed over; curl lost its connection or waited. |
| A wrong or revoked token, a wrong authority, 64 MiB plus a byte, invalid parameters | all | Prompt errors that name the cause. Chromium's lists three possible causes for a wrong authority. |
| An own chain with an intermediate, and `edge_names` | curl, Node.js, Chromium, C | Each name got the documented certificate. |
| `init --edge-name`, and wrong, reversed or encrypted certificate files | | The names are added and kept; each mistake gets a clear error. |
| The first row through `deploy/nginx.conf` | Node.js, Chromium | The same replies |
| Two kills of edge routers behind nginx, with eight callers for each client | Node.js, HTTP/2 | None of 1,147 calls failed. |
| Two drains behind nginx | HTTP/2 | None of 1,127 calls failed. |
| A drain without nginx | HTTP/2 | GOAWAY, results for 5 s, then 503 and refused streams |

## Findings

**A library that has only a load balancer's address fails calls during a drain.** Through nginx, 16 of 493 calls of the
TypeScript client got `unavailable` after 3 s while the other edge router was serving. The client sends no new call to a draining
edge router, and opens no other connection to an address that it is connected to. The failures need a drain of over 3 s, so a
repetition without other traffic had none, and a 9 s call on the edge router brought them back. Listing the address twice seemed
to help in that repetition, but failed 16 of 753 calls once both connections had reached one edge router. A second dial is not
a full fix either, since a draining edge router still accepts a WebSocket. So the device now replaces an unused connection
every 500 ms until one reaches another router. A new connection gets no call before its first probe reply, which a draining router precedes with
its announcement. Otherwise a device without a load balancer would move its pending calls to a connection that refuses them.
Tests: `connects_again_if_its_only_address_drains` and `a_client_library_behind_a_load_balancer_leaves_a_draining_edge_router`.

**A call that is pending at a revocation fails with `unavailable` after 3 s**, although an edge router is reachable. Only a new
call makes a library ask for the cause, so the retry gets `unauthenticated`. Asking whenever a connection closes would add a
dial to every edge router in each slow failover. It is open: `pending_call_of_a_revoked_device_fails_with_the_cause`.

The manual omitted `LD_LIBRARY_PATH` for another prefix and what a lookup of cancelled work returns. Its TypeScript example had
port 8080 instead of 8363, and no `caFile`.
