# A node could not start on a full btrfs disk

**Found by** a developer (a model), from reading. Three nodes on btrfs images reproduced it: after a restart on full disks they exited
with `ENOSPC`, and 10 of 10 saved results were `unavailable`.

**Cause.** A start rewrites the log, the `format` file and the gateway's certificate. btrfs writes each to new blocks.

**Fix.** The log files and the certificate get the attribute `FS_NOCOW_FL` when they are created. That was not enough on real btrfs,
which keeps a file below 4 KiB in its metadata and copies it regardless. So the certificate is padded, and a start tolerates a full
disk if the `format` file already has the right text. The same run, with credentials, then served 10 of 10 results.

**Still open.** ZFS, thin provisioning and btrfs snapshots have no overwrite in place, and an existing log keeps its attributes. A node
must sync its incarnation before it serves, so it needs some space there. A reserve file was considered and not built: whatever has
filled the disk can take the freed space first. `store_opens_on_a_full_copy_on_write_disk` is the expected failure.

**Cost.** btrfs keeps no checksums of the log, which has its own. Speed was not measured.

**Test.** `store_opens_on_a_full_disk_that_can_disable_copy_on_write` in `crates/nearfield-store/tests/faults/full_disk.rs` models the
attribute. No test in CI mounts btrfs.
