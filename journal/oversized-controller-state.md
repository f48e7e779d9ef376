# A large map or Raft log kept nodes from restarting

**Found by** two independent testers (models).

**Symptom.** After 32 deployments with a 30 KB `environment`, no controller finished its catch-up, so a stopped cluster never started
again. After three declarations of 6 MB, a restarted compute node never registered.

**Cause.** A controller's state and the map each travel as one message, and the receiver closed the link above 16 MiB. Nothing bounded
either. A log entry holds every version of the function that it changes, and the log was limited only by its number of entries.

**Fix.** A node accepts control messages of up to 256 MiB from other nodes, which opens the disks that are already too large. The
timeout for a peer's state doubles from 2 s to 32 s while no majority answers. The state is now bounded: applied entries are purged
once the log exceeds 16 MiB, an append request holds 2 MiB or one entry, and a deployment or a node's proposal may not grow the
declarations past 8 MiB. A change that shrinks them is always accepted.

**Rejected.** Splitting messages needs a new sender, so the first upgraded controller could not read its peers. Sending only the
snapshot forgets committed entries.

**Cost.** Declarations between 8 and 16 MiB used to work and can no longer grow. A lagging controller gets a snapshot sooner. A state above
256 MiB still cannot be sent; an earlier release needed over 10 MiB of declarations to write one. No format changes. Speed was not measured.

**Tests.** `every_role_restarts_with_a_map_above_the_frame_limit`, `only_a_control_message_of_a_node_may_exceed_the_frame_limit`,
`large_entries_leave_the_log_before_their_count_requires_it`, `neither_a_deployment_nor_a_proposal_grows_the_map_without_bound`.
