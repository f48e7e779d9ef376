# Removed compute nodes raised a zone's majority

**Found by** an independent tester (a model), in [the count of members](router-served-a-superseded-version.md#too-small-a-majority) before its release.

**Symptom.** Four compute nodes joined a zone of two hosts and were removed again. When the zone was cut off, it refused 20 of 20 saved results.

**Cause.** A router counted every node that it had ever heard of.

**Fix.** With each periodic probe, it replaces its set of compute nodes by those in the maps of responsive nodes with a lease. A node without a lease
can only add to the set, since its map may be outdated. The size in the cluster file remains the minimum.

**Cost.** A zone router that was heard of counts until the file's zone routers change, or the router restarts. No map lists them.

**Test.** `the_majority_does_not_count_removed_nodes`.
