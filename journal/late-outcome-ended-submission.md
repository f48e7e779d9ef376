# A job accepted after `reset` was ended by the old error

An independent tester (a model) paused a compute node for 1.3 s while errors were in transit to it, reset the requests and
submitted them. 23 of 181 accepted jobs never ran. The node learned of the new submission before it read the old error, and
a job's outcome ended every submission of its key. Reading the code showed a second path: a `submit` could join the old
submission, which a lagging holder then ended.

An outcome now ends a submission only if the lookup, claim or save that produced it began after the node last learned of a
`submit`. Otherwise, and after every hand-off, the job looks the outcome up again. The rule does not depend on whether a
reset, a deletion or a retention removed the outcome. A `submit` that joins a submission *renews* it, and every holder must
acknowledge that. If one has disconnected, or is silent for 500 ms, the `submit` gets a submission of its own.

The tests are in the executor's `late_outcomes.rs`. The tester's script now loses 0 of 178 jobs.

A submitted job that was handed off costs one more lookup. A repeated `submit` can take 500 ms longer, and after the loss of
a holder it needs space for a second copy, so it can get `busy`. No format changed: a renewal is an announcement with a
description. A node of 0.5.0 does not apply the rule. A holder that the accepting node does not know gets no renewal, which
is possible if neither node is a replica.
