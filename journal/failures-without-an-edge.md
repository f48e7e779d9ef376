# The dashboard's failures omitted jobs and unreachable edge routers

**Found by** an independent tester (a model).

**Cause.** The list came only from the edge routers that answered the poll, and a job's outcome passes none.

**Fix.** Compute nodes report each version's last ten runs that ended in an error or in a second crash. The overview adds those
that no edge router lists. The dashboard also keeps each edge router's last report while that router does not answer.

**Cost and limits.** One table entry per running execution, and a digest per failed run; not timed. Such a record has no device,
and its node's restart loses it. What an edge router recorded after the dashboard's last poll appears when it returns.

**Tests.** `failed_job_is_a_recent_failure` and `dashboard_keeps_the_failures_of_an_unreachable_edge`.
