# Deleting `[stand_ins]` left an outage

**Found by** an independent tester (a model), who followed the manual. `status --wait` then failed for good.

**Cause.** The map keeps an installed version active, and an active version without a worker is an outage.

**Fix.** The overview omits a stand-in that no answering compute node has. Retiring it automatically was rejected, because
nodes cannot propose a retired version, so putting the table back would have no effect.

**Cost and limits.** `function list` still shows those versions, and a call of one is `unavailable`. A controller parses the
serving versions' declarations for each status; that was not timed.

**Test.** `removing_the_stand_ins_leaves_no_outage`.
