# A cancel ends another device's merged call during an upgrade (open)

**Found by** the developers (models), as the limit of [the fix for current nodes](lookup-and-cancel.md#a-cancel-that-overtakes-a-merge).

**Cause.** A compute node learns of a merged caller by a later message. If the first caller's cancel arrives before that, the node ends the
job. A current node names the canceller in its failure, so routers forward the other calls again. Release 0.4.0 does not.

**Why a router cannot fix it.** That node sends the same failure for a cancel with `--cancel-running`, which must end every caller's
call. Forwarding those again would restart cancelled work. Sending the news of a merge at once would still leave one network delay.

**Test.** `cancellation_on_a_legacy_node_spares_a_caller_that_it_did_not_know` in the forwarder's `options.rs` is expected to fail. It scripts
the old node's failure, and runs no old binary.
