# `backup` replaced a complete backup with an incomplete one

**Found by** an independent tester (a model).

**Symptom.** The controllers ran from old disks, and `status` asked for a recovery. A scheduled `backup` exited 0 with a file that lacked
version 2, so a later `restore` activated version 1.

**Cause.** The command took any map that a leader returned. The same mistake was in two more places: it only warned of replicas that did
not list their cancelled jobs, and it accepted a cluster that had returned to older disks and had not been restored yet.

**Fix.** `backup` and `restore` ask for a map that the compute nodes have confirmed. `backup` also fails if a quorum of any shard's disks does
not answer within 15 s, or if the file that it would replace has a published package whose version the map does not know.

**Rejected.** Refusing every read of such a map. `node remove --force` needs it to end the wait.

**Cost.** No backup can be made while a shard lacks two replicas. A new cluster cannot overwrite another's backup until it has that one's
versions. Controllers of 0.7.0 ignore the request for confirmation.

**Tests.** The three in `crates/nearfield/tests/catalog/incomplete_backups.rs`.
