# Commands acted on one slow clock

**Found by** a developer (a model) for `reset` and `backup`, and an independent tester (a model) for `delete`.

**How it showed.** One of two hosts was an hour behind. `reset --since 1s` cleared an older error, and `backup` accepted that
clock for the date of an unlogged deletion. `delete --older-than 1s` on the slow host, with the other one down, exited 0 and
left 20 of 20 results.

**Cause.** `reset` and `backup` took the earlier of two clocks that disagreed. A command counted its own clock as another
host's, so the slow clock confirmed itself.

**Fix.** If the clocks that answer leave the time open, a command takes a compute node's cluster time, which includes stopped
hosts and the holdover time. If no node has one, the command fails and changes nothing. Its own clock counts as a second one
only beside nodes of releases up to 0.5.0. Routers no longer break a tie, since the nodes date outcomes without them.

**Cost.** `reset --since` is unavailable while the time is open; `--all` is not. `backup` fails then only if it must date a
deletion. `delete` also fails if no running compute node has reached a second host. One more administrative endpoint.

**Tests.** In `crates/nearfield/tests/operations/saved_outcomes.rs`, these fail without the fix:
`commands_that_need_the_time_fail_if_the_only_two_clocks_have_never_agreed`,
`commands_use_the_nodes_time_after_one_of_two_clocks_has_stepped_back` and `clock_of_a_command_does_not_confirm_that_of_its_host`.
