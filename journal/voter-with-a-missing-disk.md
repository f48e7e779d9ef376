# A copyset waited for ever for a voter that had its disk

**Found by** the simulator's suite `faults`, when the new store had changed its schedules.

**Symptom.** Two members were lost, and one returned with an empty disk and became a voter again. After a power loss with empty controller
disks, all three voters came back with their disks, but no recovery was planned in 300 s.

**Cause.** The node's previous disk was still listed as missing, and as a possible last copy. The planner asked whether the *node* was missing,
where it meant the *voter's disk*. With three sources and one "missing" voter, every rule said to wait.

**Fix.** A voter that has restarted with its own disk is not missing. The earlier disk stays in `missing_disks`, so what was in doubt stays in doubt.
`a_voter_recovers_from_its_new_disk_while_its_previous_one_is_missing` fails without the change.

**Left as it is.** In that run, the mark of a last copy was itself needless: a rebuilt map skips generations, so an intact disk counts as lost
until its node registers again. That errs on the safe side. `status` names the disk, and the operator gives it up.
