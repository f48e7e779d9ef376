# A new cluster ignored its controllers' clocks

**Found by** a developer (a model): `fast_clock_of_one_of_two_compute_hosts_hides_no_result_from_a_deletion` failed in
about 4 of 25 runs under load.

**How it showed.** With one of two compute hosts a day ahead, a result survived 60 s of `delete --older-than 1s`.

**Cause.** A controller's clock voted only while the map listed its address, which assigns the vote to a host. The leader
publishes that list every 500 ms, so a new cluster can serve requests before it. Traces of two failing runs showed a
node with all three controllers' readings, an empty list, and a cluster time a day wide, whose end dates outcomes.

**Fix.** Until the map lists controllers, a compute node takes their addresses from its cluster file.

**Alternatives.** Publishing sooner only narrows the race. Using both lists at all times would leave a vote to a removed
controller that an outdated cluster file still names.

**Cost.** No message or format changes, and nothing waits. Speed was not measured.

**Test.** `fast_clock_postdates_no_result_before_the_map_lists_the_controllers` in
`crates/nearfield-executor/tests/node/deletion.rs` fails without the fix.
