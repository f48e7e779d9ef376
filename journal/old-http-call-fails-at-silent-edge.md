# A function's older HTTP call failed instead of leaving a silent edge router

**Found by** a developer (a model), as the limit of [the first fix](silent-edge-blocks-http-calls.md).

**Cause.** The gateway dropped a request after 0.5 s, to free its body's reservation and to avoid restarting cancelled work.

**Fix.** It keeps the request until the reply. A large body is dropped only when another waits for its memory, so a parent still
cannot block its child's calls. The header `nearfield-call-age-ms` lets a cancellation since the call's start apply to it. An event
stream is requested again if it breaks off before its reply has begun.

**Tests.** `a_call_older_than_500_ms_leaves_a_silent_edge_router`, `an_event_stream_continues_at_another_edge_router` and
`a_call_that_moves_states_its_age`.

**Cost.** Each pending call holds its body, of up to 256 KiB outside the budget. A pause of an edge router leaves its calls with
a second connection until they end. An edge router of release 0.5.0 ignores the header.
