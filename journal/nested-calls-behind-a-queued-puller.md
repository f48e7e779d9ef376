# Nested calls waited for another zone's queued upload

**Found by** an independent tester (a model).

**How it showed.** Parents filled the slots of two zones, and sent their children 500 kB blobs. Devices in the other zone
sent the same requests directly. All 32 calls reached their deadlines while nothing computed.

**Cause.** The device's job pulled the blob and queued behind the parents. A queued puller keeps the other nodes waiting, so the
child, which had a child slot, waited for a job that waited for its parent. A call with a higher priority waited likewise.

**Fix.** A queued puller's progress message carries its priority. A waiting job that is a child, or has a higher priority,
then pulls too.

**Cost.** A second upload in those cases. The field is appended, so releases up to 0.5.0 ignore it; their pullers behave as before.

**Test.** `only_a_child_or_a_higher_priority_pulls_beside_a_queued_puller` in `crates/nearfield-executor/tests/node/uploads.rs`
fails without the fix.
