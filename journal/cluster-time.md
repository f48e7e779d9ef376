# One wrong wall clock ended results early

**Found by** an independent tester (a model), after a review of the docs had suspected it.

**How it showed.** With a retention of one day and one of six nodes two days behind, 151 of 300 results ran again and
changed, seconds after their delivery. A node whose clock was ahead deleted its copies.

**Cause.** An executor dated each outcome by its own clock, and a replica expired it by its own.

**Fix.** Compute nodes read each other's wall clocks, and use the median, with one vote per host. Each reading is an
interval as wide as its round trip, so a delayed message cannot move the time in the unsafe direction. Outcomes are dated
by the upper bound and expire by the lower one, which also protects two clocks that have no majority. A node that knows
no second clock expires nothing.

**Alternatives.** A time that the controllers commit and advance by their monotonic clocks would stand still during an
outage, drift from the dates that operators type, and start from one clock. A node that merely refuses to date outcomes
while its clock disagrees could run nothing.

**Cost.** One query and one reply per node and second, and per new connection, behind a capability. No disk format
changes. With only two compute hosts, a wrong clock lengthens retention by its error. Nodes of earlier releases still use
their own clocks, and the dates that they have stored stay. Throughput was not measured; a request sends no more messages.

**Tests.** `clock_that_is_wrong_from_the_start_does_not_shift_retention` and `neither_of_two_clocks_shortens_retention` in
`crates/nearfield-replication/tests/cluster/retention.rs` fail without the fix.
