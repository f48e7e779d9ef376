# A function stayed limited long after an overload

The audit of release 0.5.0 on separate machines once saw edge routers limit a function for over 90 s after full disks, while one
request had no result. A developer (a model) then found a cause by reading the window, and showed it on real processes.

Ten requests of a short function ran for 45 s on three nodes with 24 workers, beside 20 requests/s of 20 ms. The compute nodes and the
zone router were paused for 2 s. Every new request then got `busy` until the long runs ended.

| | `busy` replies | The last one, after the pause began |
|---|---|---|
| Without the long runs | 23 | under 5 s |
| With them | 765 | 40 s |
| With them, after the fix | 103 | about 6 s |

**Cause.** Each rejection prolonged the limit, and only a run's result could raise or end it. Entries that stay pending for another
reason than a backlog filled the limit, so nothing was admitted and no result arrived. One such entry suffices for its own device.

**Fix.** Rejections prolong the limit only for 3 s after the last sample that showed a wait. An entry in a real backlog times out within
3 s, and the one admitted after it is a new sample. The test is `window_opens_after_an_overload_although_long_runs_fill_it`.

**Cost.** An overloaded function whose results are over 4 s apart on one edge router loses its limit, and compute nodes refuse
requests until it returns. That was not measured; the simulator's load tests pass unchanged.

**Not shown.** Full disks alone started no limit on one machine: neither 12 s with the same requests, nor 40 s during the audit's
`rollback` scenario. So this cause fits the first observation, but is not proven to be its cause.
