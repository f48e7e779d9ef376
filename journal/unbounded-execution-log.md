# The stand-ins' execution log grew without a limit

**Found by** a developer (a model), by reading. Each run appends about 200 bytes, and nothing removed them.

**Fix.** At 1 GiB the log replaces its one predecessor. Dropping new lines instead would break every later `bench` run.

**Cost.** A `bench` run cannot be checked if one node's log rotates twice, which takes over five million executions there.
`bench-worker`, a separate program, still appends to the file that it opened.

**Test.** `a_full_log_is_rotated_once_for_all_of_its_writers`.
