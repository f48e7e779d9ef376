# Wrong figures on the dashboard

An independent tester (a model) found these in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| Rates up to 13 times too low after reopening the page | The time without viewers was one interval, and counted in the 10 s window | The window ends before a longer interval, and the page says "unknown" while the last one exceeds 15 s |
| Selected text froze a table without notice | By design, but silently | The heading says that it is paused |
| "0 busy, 0 failed in total" without edge routers | The sum covered those that answered | It says "unknown", or how many it covers |
| Five failures of a function instead of ten | Edge routers had their own limit | One constant |
| A merged request with a latency of 2 s and "run: 10 s" | It has the stages of the run that it joined | Such a stage is not shown |

The tests are in dashboard/browser.test.js, monitor/history.rs and router/recorder.rs of crates/nearfield-daemon. An edge
router's status can hold twice as many failures.
