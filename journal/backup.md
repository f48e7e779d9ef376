# Backup and restore

Restoring copied disks made a revoked token work again, with every node ready. No node can notice that, because all that it could ask
are equally old. The missing facts must come from outside the cluster: a backup, and a log on the operator's machine.

## Restoring a deletion

A deletion removes the outcomes whose map version is below its number. An old map reuses those numbers.

| Option | Verdict |
|---|---|
| Repeat the `delete` | It also removes every result saved since the original. |
| Insert the entry with its original number | Results saved after the rollback can have lower versions, and would be removed too. |
| Add a time to the map's entries | Changes the stored and replicated map, and an old map still lacks the entry. |
| **Log the time, and restore the deletion with `saved_before`** | Chosen. Nodes need nothing new. |

Times are whole seconds, so `delete` returns only after its second has ended. A map that has the original entry is left alone. A deletion
that no log has is dated by the backup. That is safe on its own cluster, since a disk that lacks the entry has no later result either;
another cluster does not get it.

## Other decisions

- **Checksums on log lines.** Plain JSON Lines was the first design. A damaged key such as `params_sha256` reads as absent, which widens
  the deletion to the whole function.
- **Revocations in `token.pub`.** A new cluster would otherwise accept revoked tokens from its start with the old keys until a second
  `restore`. Nodes could read the log instead, but only local clusters have it, and their tests of relaying would prove nothing.
- **The cluster file is in the backup.** `init` gives no node a name that has a certificate, so restored credentials alone would rename every node.
- **Installed functions do not become packages.** Any compute node may have proposed their declarations.
- **Which catalog is newer** follows from the map's lineage. `descends_from` is true for every version before a recovery, so it would
  have skipped exactly the clusters that need restoring.

With a debug build, a backup took 0.06 s without packages and 0.6 s with 200 MB. A restore with nothing to do took 0.1 s. Onto a new
cluster with stopped edge routers the 200 MB took 22 s, which includes two 10 s waits for those routers' leases.
