# Observers with empty disks denied a gap

**Found by** a developer (a model), from reading, and then reproduced with whole engines on a simulated network.

**How it showed.** Two replicas saved a result without the third, and recorded that gap with two other observers. The
replicas stopped, and those observers restarted with empty disks. The shard continued from the third replica, and the
request ran again.

**Cause.** The survivor check discounted one restarted observer, even if the map showed that more had lost their disks.

**Fix.** Each node notes when its map shows another starting without its previous disk. Such an observer counts only for
a live survivor that has polled since.

**Cost.** In those cases a shard waits for its lost replicas or for `node remove --force`. No format changes. Two
observers with copies made since their last start remain undetectable, like two such replicas.

**Test.** `observers_with_empty_disks_cannot_deny_a_gap` in `crates/nearfield-replication/tests/cluster/replaced_disks.rs`
fails without the fix.
