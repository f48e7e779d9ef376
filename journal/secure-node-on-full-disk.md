# A compute node with credentials could not restart on a full disk

**Found by** an independent tester (a model).

**How it showed.** On a full ext4 disk, every start ended with `cannot write gateway-authority.pem`. A node without
credentials started and served its saved results.

**Cause.** Each start writes a new certificate for the gateway. The write first truncated the file, which freed its block,
and a disk that is filled into root's reserve gives no block to another user.

**Fix.** The node overwrites the file in place, and sets its length afterwards.

**Rejected.** Keeping the old certificate would put its private key on the disk.

**Cost.** No format changes, and speed was not measured. The write still needs space if the file is missing or empty, or
if the file system copies on write.

**Test.** `overwriting_a_file_does_not_free_its_blocks_first` in `crates/nearfield-daemon/src/node/calls.rs` uses a file that
cannot grow, and fails if the write truncates.
