# A database's outage became a Python worker's saved error

**Found by** a model, by reading. `sqlite3.OperationalError: database is locked` was saved as the request's outcome.

**Cause.** Drivers raise one class for outages and for invalid statements, without an `OSError` as its cause.

**Fix.** SQLite's four messages for a busy, full or failing database are transient, and so are the SQLSTATE codes of outages in `sqlstate` or `pgcode`.

**Not fixable in general.** `ServiceError("try again")` from an outage and the same exception from a bad input are identical to the worker. Only a
second run could tell them apart, and a function's own error must run once.

**Cost.** A handler that always locks its own database is `unavailable` on every retry.

**Tests.** `test_a_database_outage_is_transient_and_an_invalid_statement_is_not`, with constructed exceptions and no real PostgreSQL driver.
`test_an_outage_without_a_cause_or_a_code_is_transient` is an expected failure.
