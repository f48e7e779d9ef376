# A device that supplied the rest of a blob became its owner

**Found by** a developer (a model), by reading. On real processes, one device uploaded a third of a blob before its edge router
restarted. A merged device sent the rest, and could then run other requests on the whole blob by its digest, in 3 of 3 trials.

**Cause.** The executor chose the owner from the calls that the job had when the blob was complete. A fetch keeps its bytes when
their supplier's call is cancelled, expires or loses its link.

**Fix.** A job remembers whether it has ever had another caller. Its pulled blobs then have no owner, so they are not cached and
its function's calls have `PRIVATE_INPUTS`. An edge router was not affected: it stores a blob only if one transfer carried all of it.

**Test.** `supplying_the_rest_of_a_blob_gives_neither_the_caller_nor_its_children_the_blob`.

**Cost.** The remaining device uploads such a blob again for its next request.
