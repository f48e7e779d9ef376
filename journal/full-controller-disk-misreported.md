# A controller with a full disk was reported as ready

**Found by** an independent tester (a model).

**Symptom.** `status --wait` succeeded while a follower could not save its state, so stopping another controller ended the quorum. With
the leader's disk full, no message named the disk, and one advised `bootstrap --recover`.

**Cause.** The write is retried until it succeeds, and Raft's metrics keep their last values meanwhile. Readiness read only those. A
former leader also compared its lagging map with the nodes' maps.

**Fix.** A controller is not ready while a write fails, and gives the directory and the error. Only a leader with a recent quorum
reports that its map is stale, to operators and to compute nodes. That also covers a leader that is cut off.

**Cost.** None in formats or messages. A full disk shows at the first failed write, which is the next election or change of the map.

**Tests.** `a_controller_is_not_ready_while_it_cannot_save_its_state`, `a_leader_without_a_recent_quorum_advises_no_recovery`.
