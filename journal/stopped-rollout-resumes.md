# A stopped deployment resumed from copies of the disks

**Found by** an independent tester (a model).

**Symptom.** The disks were copied while a deployment with a shorter `retention` waited for a worker. The operator stopped it. When the
copies were put back, the leader completed it before `restore` could run, and 10 of 10 saved results were computed again.

**Cause.** A rollout is in the map, and any leader continued it. A disk cannot show that nobody has stopped it since.

**Fix.** A phase of a rollout continues only if a running process has seen it start: the leader in its own term, or a compute node, which
now reports the version of its first map. Otherwise the leader reverts it. That covers activations too. A command that repeats the rollout
after the restart counts as its start.

**Rejected, by argument.** Ending rollouts at each election would fail deployments whenever a controller restarts. Listing the processes
in the map would not protect the copies that 0.7.0 has made.

**Cost.** A deployment or activation that is still waiting when the leader and every compute node restart fails, and must be repeated.

**Tests.** `a_rollout_that_only_disks_remember_is_reverted`, which fails without the fix, and the two after it.
