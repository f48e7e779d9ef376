# Running every function from a copy

## Problem

In 0.4.0 an installed function without globs ran in its own directory, and three checks guarded it: before a start, after
a program's exit, and after a worker's reply (`function-catalog.md`). They left two holes. The reply check exempted
executables, so a replaced one answered 20 of 20 requests under the old version. And no check can cover a file that the
version does not name, such as an imported module. Packages had two faults of their own: `files = ["**"]` shipped 22
private files, and each version had its own copy of a model, so five deployments filled a 1,200 MiB disk.

## One code

| Option | Verdict |
|---|---|
| Check executables after each reply too | Closes one hole, and every save under `up` then stops the function. |
| Pin the whole directory by default | Changes every digest of 0.4.0, and pins logs and data. |
| **Copy what is pinned, and leave the rest absent** | No digest changes, and no check is needed. |

The cost is that a function which relied on an unlisted file now fails. An error that reports an absent file gets a line
that names `files`. Thirteen of the project's own tests failed, all because their workers exchanged marker files with the
test through the working directory. The audit's `python3 -m audit.worker` relied on it too.

An absolute path in `environment`, such as `PYTHONPATH`, would have reached the original files, so it is moved like an
argument. An unpinned `./solver` used to stay in its directory as if it were an interpreter. Now only a link that leaves
the directory, or a virtual environment's Python, does.

A data directory of 0.4.0 with ten versions (installed and deployed; default, empty and glob `files`; unhashed
requirements) kept all ten digests and saved results.

## Private files

Comparing paths with the cluster's own `credentials` fails: the directory beside the code may belong to another cluster
than the one being deployed to. So directories are recognized by their entries, after links are resolved, and keys and
tokens by their bytes, in the pass that hashes them.

- Wildcards skip such directories silently. Refusing would make `["**"]` unusable beside `nearfield-data`.
- A stray key is refused and not skipped, since it may be inside a file that the function needs.
- Refusing every PEM private key was rejected. It would stop versions that ship their own RSA client key. Only the two
  kinds that a cluster generates match. ELF files are exempt, because cryptographic libraries embed self-test keys.
- A `tar czf` of the credentials beside the code was still shipped, so gzip files are searched decompressed. Zip files are
  not: every wheel is one, and some hold test keys.

The `glob` crate's traversal panics on a name that is not UTF-8, and cannot skip a directory. Its patterns are now applied
to `walkdir`, one component at a time.

## Disk space

Each distinct file has one inode, with a hard link in `objects`. The link count is the reference count, so there is no
index to keep consistent across a crash, and a package of 0.4.0 needs no migration: its files become the objects. Linking
from whichever package has the file would need no `objects`, but two packages that arrive together would not share.

Two packages can fill one inode at once. A write therefore first checks, under a lock, that its chunk is still missing.
Otherwise it could open for writing a program that the other package already runs.

Six deployments of a 50 MiB model on three nodes now leave 1,001 MiB free after each. Sharing alone gives that. For
models that differ, a package must also leave the store's floor, its tables and half a floor more. A reserve of twice the
floor was rejected: it would refuse even the first deployment on that disk. Unused packages stay for an hour, because a
corrected deployment reuses them, unless space is low.
