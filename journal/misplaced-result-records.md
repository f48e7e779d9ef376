# A misdirected write in a result file lost results

**Found by** an independent tester (a model). On one node, 256 KiB of a result file were also written at another offset of that file. The
node reported 2 or 3 of about 250 damaged shards, and logged a repair. After the other two disks had been replaced in turn, about 250 of
16,000 requests ran again and got other bytes.

**Cause.** A record's checksum covers its file but not its offset. A sequential read resumed at the next valid record, and accepted the
misplaced ones. The rewrite then dropped the evidence, while the node's cursors still asserted that it had those results. A lookup took a
valid record of another key for a collision in the index. An import took whatever the source sent for complete.

**Fix.** The files already have the evidence, so their format is unchanged.

- One reader serves the scrub, merges, exports, imports and searches. It sums the length and the digest of the records that belong in
  each slice, and marks the shard unless both equal the file's table.
- A lookup requires each index entry of a prefix to lead to a different record with that prefix.
- A file whose table of slices is damaged is rewritten only if it has as many different records as its footer counts.
- The source of a copy sends the digest of each shard that it exports. A shard whose received results have another one gets no cursor.
  The digests follow the existing header, where release 0.7.0 ignores them, and a copy from that release is not compared.

**Rejected.** A checksum that is seeded with the offset protects no existing file, and prevents a return to 0.7.0. Failing the whole copy
after a mismatch would let one damaged shard of a source block its others.

**Cost.** The scrub now decompresses each record, and an export reads a file's table again for each block of 64 shards. Neither was timed.

**Tests.** `misplaced_blocks.rs` in the store's tests, and `a_shard_is_incomplete_if_the_source_lists_results_that_it_does_not_send`.
