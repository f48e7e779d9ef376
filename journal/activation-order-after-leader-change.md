# An earlier activation won after a change of leader, and a share of 0 superseded others

**Found by** a developer and an independent tester (models), as gaps in [an earlier fix](earlier-activation-wins.md).

**Symptoms.** `activate 2` waited for workers, `activate 1` exited 0, the controllers elected another leader, and the first command
committed. Separately, `activate 3 --share 0%`, which changed nothing, made a waiting `activate 2` fail.

**Causes.** A leader without a record of the function answered that every activation was the latest. Every start replaced the record.

**Fix.** Such a leader answers that it does not know, and the command fails unless the traffic is already as it asks. The command
checks before each submission, also with `--force`. A share of 0 replaces only a record of the same version.

**Rejected.** A record in the map. Deltas are positional, so it needs a new format, and each activation would need a second commit.

**Cost.** An activation fails if the leader changes between its start and its commit, even if no other has started. Its workers keep
running, so a repetition does not wait again. An activation that starts under a leader of 0.5.0 or earlier is not ordered.

**Tests.** `a_change_of_leader_does_not_let_a_waiting_activation_undo_a_later_one` and
`a_share_of_zero_supersedes_only_an_activation_of_the_same_version`.
