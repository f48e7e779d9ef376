# A PostgreSQL outage was still saved as a function's error

**Found by** a developer (a model), who ran [the earlier fix](database-outage-saved.md) against PostgreSQL 15 with psycopg 3 and
psycopg2, and against SQLite. A refused connection, too many clients, a server's crash, a closed connection, a statement timeout
and SQLite's "table is locked" and "schema is locked" were all saved. Refused connections of asyncpg, pg8000 and PyMySQL were not.

**Cause.** libpq's connection errors have no SQLSTATE, and no `OSError` as their cause. SQLite's LOCKED was not listed.

**Fix.** Those drivers' own `OperationalError` class is transient; errors with a SQLSTATE have subclasses. A closed connection is
also a local fault, so that a worker that never reconnects is replaced.

**Cost.** A wrong password or database name is `unavailable` on every retry. So is a table that the handler's own cursor locks.

**Tests.** `test_a_driver_error_without_a_code_is_an_outage_or_a_stale_connection`, with the observed classes and messages, and
`test_a_table_that_another_sqlite_connection_has_locked_is_transient`.

An independent tester (a model) also found a lock behind "vtable constructor failed", and a lack of descriptors behind "unable to
open database file". The worker now reads SQLite's error code from Python 3.11 on, and counts the second message as a local
fault, although a wrong path gives it too. `test_a_lock_that_fails_a_virtual_table_is_transient` and
`test_an_interrupted_call_and_an_unopened_database_are_transient` show them.
