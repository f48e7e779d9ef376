# Retiring a callee failed the parents that were bound to it

**Found by** an independent tester (a model).

**How it showed.** Six calls of a parent were running or queued during `activate` and `retire` of its callee. `retire` exited 0 at
once, and all six failed with "its call of /t/leaf got unknown-function".

**Cause.** `retire` waited for the version's own work and checked the accepted jobs, but not the pending requests whose bindings
name it.

**Fix.** Before it commits, the command lists those requests on every compute node, and waits until each has ended. It does not
wait for later ones, which are bound to the version only if their devices name it.

**Cost.** `retire` without `--force` lasts as long as those requests. `nearfield up` does not wait when it retires a version.

**Test.** `the_retirement_of_a_callee_waits_for_the_running_and_queued_callers` in `crates/nearfield/tests/calls/bindings.rs` fails
without the fix.
