# A run started between a cancel's rounds

**Found by** the simulator, in 1 of 5,000 seeds. With no fault, a cancel ended some waiters and then got `unavailable`.

**Cause.** A node that is not a replica registered its job just after the first round. It had no lock, and the locked replicas granted its claim. The commit
then found a run that it had not stopped.

**Fix.** A locked replica answers a registration with that cancellation's first round, ahead of its vote on the same link. Only a replica that will relay the commit
or the abort does so, and that releases the lock. Repeating the rounds could kill two runs, and withholding votes would make a replica look dead.

**Cost.** Two messages for each registration during a cancel, and the call waits for the cancel's end. If the coordinator dies, the node's lock outlasts the
replica's by up to 3 s. Not measured. Release 0.5.0 has the same message.

**Test.** `job_that_registers_between_the_rounds_waits_for_the_cancellation`.
