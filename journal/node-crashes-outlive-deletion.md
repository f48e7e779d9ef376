# Neither `delete` nor `retention` cleared the attempts of node crashes

**Found by** an independent tester (a model). A request that had crashed two nodes stayed `attempts-exhausted` after each kind of `delete`, and
past its `retention`. `reset --all` missed one that had crashed a single node.

**Cause.** Those attempts are dead holders' grants, which had no identity and no date.

**Fix.** A claim carries its identity as a trailing field, which the replica writes with the grant. Once the holder is dead, the replica dates
the grant and lists it in the index of failures. It releases the grant when a tombstone with that identity and date would have ended.
The date is that of the death, since a long run's attempt would otherwise expire at its crash.

**Rejected.** Turning the grant into a local tombstone: a grant without a quorum would then supersede a saved result with a lower ballot.
Dropping the whole record: its promise keeps a reader from taking a lower outcome for saved while the dead holder's is on another replica.
A background round for each dead grant: it competes with the rerun, counts grants that had no quorum, and may follow the `delete`.

**Removing the records.** That still takes a quorum. The identity is what `RecordAttempts` needs to replace a record that still counts with a
tombstone, and one whose grants are released needs only a tombstone that has already ended.

**Cost.** Each claim's message and write grow by the identity, which has at most 4 KiB of parameters, and a replica keeps it in memory for each
dead grant. In one run of a debug build, nodes grew by about 108 MiB over 133,000 interrupted runs, or 850 bytes each; the tester had measured
350 on release 0.7.0. A snapshot omits identities beyond 8 MiB, so a new replica may have grants that only `reset --params` clears, like those of
protocol version 1. A `delete` during a run also clears the attempt if the node then crashes.

**Tests.** `deletion_clears_the_attempts_of_node_crashes_on_new_disks_too` and the two tests after it, and `request_that_has_crashed_one_node_is_found`.
