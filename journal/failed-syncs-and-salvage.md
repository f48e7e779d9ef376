# Failed syncs, and what to keep of a corrupt store

## Problem

Three replicas ran on thin-provisioned disks whose pools were full for a moment. Each `fdatasync` failed, each node restarted,
and all seemed well. After a clean remount, 0 of 10 results that devices had received since then were left.

Two faults combined:

1. After a failed writeback Linux marks the pages clean and keeps them. Recovery read the frames from the page cache, synced a
   file with no dirty page, and appended after what was a hole on the disk.
2. The next start found the hole, called it corruption, and set the whole store aside. All three replicas did the same.

## Making recovery durable

| Option | Verdict |
|---|---|
| Drop the cache, or read with `O_DIRECT`, and trust only the disk | Not built. `POSIX_FADV_DONTNEED` is advice, and direct reads need a fallback on some file systems. |
| Write the frames after the last synced position again | Not built. Recovery also erases torn frames, and after a failed sync it cannot see which erasures are missing. |
| **Write both log files again at every start** | 16 MiB, and it replaces the prewriting of a new store. |

The same kind was in three more places. A directory sync can fail after the engine's rename of `current`, and the next start then
deleted the files of the manifest that the disk still named. A start now creates and removes an empty file before it syncs a
directory. The `format` file is written again in place. A compression dictionary is never used for new values by a later
process. Tables and value files were safe: a failed sync fails their job, so no manifest names them. The controllers' state file
had the directory case.

A log write that fails with `ENOSPC` is now repeated, which is safe because it dirties the same pages again. The nodes in the
experiment above no longer restart, and keep 10 of 10 results.

## The test

`tests/faults` replaces libc's `write`, `pwrite64`, `fsync`, `fdatasync`, `posix_fallocate` and `unlink` in the test executable, so
the store has no hook. It tracks dirty pages and directory entries, and a failed sync drops them as Linux does. One run yields the
image of a power loss at every call. Other runs fail the nth call or all from it on, restart on the same cache, write more, and
cut the power. Removing the log's rewrite, or the change of a directory before its sync, fails it.

It found two faults that we had not predicted from the code:

- A kill between creating the `format` file and writing it made a new store look corrupt. Creation now has a marker file.
- With flushes and compactions on two threads, one could commit after the other had failed past its rename. The engine then reused
  the manifest's name, and truncated the file that `current` named. We had seen this race in the design and dismissed it as a triple
  fault. The test hit it in its first run, because the second thread is usually already waiting for the lock. See
  [store-threads.md](store-threads.md).

## Salvage

| Option | Verdict |
|---|---|
| Keep the store, and report damaged keys as unknown | Not built. Every vote, listing and poll would need a third answer, and a damaged table block would fail each compaction for ever. |
| Start empty at once, and import in the background | Not built. A shard could open without the outcomes that only the import has. |
| **Copy what is readable before registering, and drop all metadata** | The protocol needs no new state: a disk without a label or cursors already proves nothing. |

The engine does not open without its manifest and the metadata of every file, so the copy scans the value files, whose records
have a magic number, a checksum and their key. That is the one place that knows a file format of the engine, and a test with a
store from release 0.3.0 would show a change. Where the tables are readable they say which records were deleted. Each value file is
deleted once it is copied, so a nearly full disk can be salvaged.

That test damages 12 places of each file, and removes each. A flipped bit loses at most one of 221 outcomes. With the manifest of
all three replicas destroyed on a running cluster, 20 of 20 sampled results came back unchanged.

The cost is that a node with a large corrupt store stays away while it copies, where it used to return empty at once. Its shards
are repaired elsewhere meanwhile. We did not time a large salvage.

`EIO` on a read used to restart the node, again and again if a sector was bad. Treating it as corruption at once would turn a
short outage of shared storage into the salvage of every replica. It counts only if it repeats after a successful sync.

## A full disk during the engine's restart

The full-disk sweep failed once with a fatal `No space left on device` for the tree's directory. By reading, the cause is
`reopen_engine`: lsm-tree syncs its value directory when it opens, that sync was the first call to fail, and a store without an engine
ends its node. The open is now tried a second time. The sweep reaches that call only when compactions fall a certain way. With twice the
call counts, one run of the old code passed and two were stopped after 60 s without a result, so no test reliably fails without the fix.
