# A parent with concurrent calls never had its callee's error saved

**Found by** an independent tester (a model). A parent gathered 8 calls, of which one had a saved error and the others 1 MB results. 4 of 5
requests were still `unavailable` after 30 runs.

**Cause.** An error is not saved while a call is open, which relies on a rerun settling every call. Here the saved error overtook the
downloads in every run, and the parent raised it at once.

**Fix.** A node remembers a request whose run got a callee's error and left calls open. In its next run there, the gateway delays such
errors until the other calls have their replies. The delay ends 1 s after the call's start, or after a quarter of its timeout. The rules for
saving are unchanged. The tester's requests now take 2 to 4 runs, with results of 1 MB or 8 MB.

**Rejected.** Disregarding an open call in the third run, or once its Data has arrived. A parent's own timer would then be saved whenever
a callee or a download is slow.

**Cost.** Such a rerun takes up to 1 s longer, and a parent's own timer may fire during that time, as for a slower callee. The remembered
requests take at most about 2 MiB.

**Later.** The limit of 1 s is gone, and event streams are delayed too. See `parent-reran-for-ever.md`.

**Tests.** `a_rerun_gets_its_callees_errors_after_its_other_replies` and the two tests after it, and
`a_rerun_gets_an_http_error_after_its_other_reply`, in `crates/nearfield-worker/tests/gateway`.
