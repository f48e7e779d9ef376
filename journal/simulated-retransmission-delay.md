# The simulator blames a notice for a retransmitted report

**Found by** a sweep of the default suite: one seed of 5,000 reported an early `progress-timeout`. The notice came 3.04 s after the real progress,
but a retransmission had delayed that report, and the simulator counts no such delay.

**Tried and reverted.** Counting it like other faults' delays widened the allowance by up to 0.4 s for every request of a run with packet loss. An
independent tester (a model) judged that less strict. An allowance for each request would be as strict, and is not written. Until then a sweep
can report this falsely.
