# A leader adopted a higher vote for itself and kept leading

**Found by** a developer (a model): a controller panicked once in `a_disk_from_before_a_recovery_does_not_replace_the_recovered_map`,
at a debug assertion of openraft.

**Cause.** The vote on a [disk from before a recovery](controller-disk-before-recovery.md) stays binding. It can name the current leader,
in a higher term than the recovered group has reached. openraft adopts the vote that rejects its request, but ends a leadership or
campaign only if that vote names another node. The leader so went on in its old term, and held no election. Release builds lack the
assertion. There the map stopped changing: six new entries reached neither follower, although one of them was healthy.

**Fix.** A controller's Raft client reports such a rejection as an uncommitted vote for the rejecting peer, in the same term. The leader
steps down, and the next election has a higher term. That vote only makes the controller refuse lower ones.

**Test.** `a_controller_rejoins_with_a_higher_vote_for_the_current_leader`.

**Cost.** One election, as when the old vote names any other controller. No format changes.
