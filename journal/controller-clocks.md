# With two compute hosts, one wrong clock dated results

**Found by** a developer (a model), from reading, and then reproduced with real processes.

**How it showed.** With one of two compute hosts a day ahead, `delete --older-than 1s` left its results in place.

**Cause.** Only compute nodes voted on the cluster time. Two clocks have no majority, so the later one dated outcomes. A
node that had reached no other compute host used its own clock.

**Fix.** A compute node also reads each controller's clock, when their link opens and every 10 s. The first reading
precedes the reply to its registration. Commands use the same voters.

**Still open.** A cluster whose compute nodes and controllers share two hosts has no third clock. If one of them starts
with two replicas and most controllers while the other is down, it has no second. Refusing work then would turn the loss
of one replica into an outage although every clock is right, and undated outcomes would never expire.
`holdover-time.md` narrows both cases, and `provisional-dates.md` corrects the dates afterwards.

**Cost.** Two small messages per node and controller every 10 s, behind a capability. Speed was not measured.

**Test.** `fast_clock_of_one_of_two_compute_hosts_hides_no_result_from_a_deletion` in
`crates/nearfield/tests/operations/saved_outcomes.rs` fails without the fix.
