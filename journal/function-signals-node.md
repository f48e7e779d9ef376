# A function could signal its node

**Found by** a developer (a model), when the sandbox was designed. `kill` from a function reached its node and its reaper.

**Cause.** A function has its node's user, and neither mechanism restricted signals.

**Fix.** Both mechanisms enter a Landlock domain with the signal scope. Signals from the reaper into the domain still pass.

**Rejected.** A PID namespace is unavailable wherever Landlock is the mechanism. Checking `kill` in the reaper would miss `F_SETOWN`.
Neither was built.

**Cost.** A function cannot signal any process outside its own tree, such as another worker. Before Linux 6.12, or without Landlock, the
hole stays and the test fails. Start time was not measured.

**Tests.** `a_function_signals_its_descendants_but_not_its_node_or_reaper`. In `a_status_that_the_program_did_not_choose_is_a_crash`,
the test now sends the reaper the SIGTERM that the program used to send.

**Undone.** The audit's crashing function kills its node with a signal, so the full check failed with this fix. The version of
the audit for separate machines needs the same signal. The bug is open again, with its expected failure. To restore the fix,
the audit first needs a process outside the sandbox that sends the signal.

**Reviewed again, and not changed.** The local audit, the upgrade audit and the audit for separate machines all crash a node from
`audit/worker.py`. The last must stay as it is and could not be run, and the fix would silently turn its node crashes into worker crashes.
The worker of some fault tests outside this repository sends the same signal for its `crash_node` parameter, although no present test sets that.

**Restored in 0.7.0.** The audit's worker now writes its process ID to a FIFO, and the driver, outside the sandbox, sends the same SIGKILL
to that worker's node. Opening the FIFO blocks without a driver, so a missing one hangs the request and cannot turn a node's crash into a
worker's. Separate machines each run `python3 -m audit serve-crashes`. A node logs a warning if its kernel lacks the signal scope.
`a_function_signals_only_its_descendants_if_the_kernel_has_the_signal_scope` tries `kill` and `pidfd_send_signal` on the node, the reaper,
another run and a child, in both mechanisms. The test of `EINTR` under Landlock now stops the reaper from outside.
