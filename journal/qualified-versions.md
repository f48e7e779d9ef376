# Keys and caches include the digest of a version's code

**Problem.** Only the cluster map bound an explicit `version` to code, and a map can fork. One of six compute nodes was paused while
the other disks went back to copies, and version 2 was deployed again with other code. After the node resumed, 24 of 60 lookups got the lost
code's results. With derived versions, which are digests, none did. Three earlier fixes ([deleting a fork's outcomes](fork-returns-other-code.md),
[staged versions](staged-version-keeps-other-code.md), [restarting a fork](running-fork-serves-other-code.md)) each left a case open,
since all of them had to notice the fork first.

**Decision.** Between nodes, an identity's version is `LABEL#DIGEST`, with 48 bits of the version's digest, and so is each callee's. Two
codes then share no key, cache entry or PIT entry, whether or not anyone notices the fork. The map, routes, selectors and metrics keep labels.

| Place | Does |
|---|---|
| An edge router's `Target` | Holds both forms. It is shared by all requests of a version, so a request translates nothing. |
| A compute node's `Catalog` | Runs an identity only with exactly its code. |
| `ClusterMap::qualify_version` | Resolves the labels in references and in commands. |

## Options

| Option | Why not |
|---|---|
| Rename the version in the map to `LABEL+DIGEST` | Every command, the dashboard and the metrics would translate, and a label of 64 bytes would not fit. `+` is legal in labels. |
| A fourth field of the identity | It changes the stored record, every message with an identity, and each callee of a binding needs one too. |
| One digest over the whole binding, as a suffix | It is shorter, but a nested call could not name its callee's code from its parent's identity. |
| The digest only in the outcome | Both codes share a key, so a mismatch fails that request for ever. |
| A flag in each `FunctionVersion` for earlier versions | Deployments compare whole entries, so every command, proposal and backup would have to inherit it. The migration instead lists the function's `bare_digests` once, and no command can add one. |

The cost is 13 bytes for each function in an identity, on the wire and before compression on the disk.

## What the first design missed

- **References have labels.** Clients of release 0.6.0 build them from a result's version. The executor qualifies them with its map, which
  also has retired versions. A reference includes the content's SHA-256, so it cannot read other code's bytes.
- **A bare label is ambiguous in a nested call.** An edge router would resolve a parent's bare `7` to whatever code it has for 7. So the gateway
  sends `7#`, which matches only the bare label.
- **A fork's epoch can be the higher one.** The edge router would then resolve the label to the lost code, which satisfies the invariant but not the
  operator. A router now ignores a node without a lease that gives a confirmed label other code, and `deploy` and `activate` wait for
  the digests, not the labels. That was [not enough if a router survives too](router-survives-fork.md).
- **Release 0.3.0 pinned nothing,** and its map names only functions that were activated. So the migration cannot list its versions. In such a map,
  the versions that the nodes first propose for a function stay bare. That includes a function that is installed later.

`restore` needs no rule. A map that has the version keeps its `bare_digests`, and a cluster whose map lacks it has none of its results.

**Limits.** The digest does not cover `directory`, which decides how absolute paths in `command` are relocated. An installed version that was pinned
before its files existed gets new keys when they appear, because its code has changed.

**Tests.** `forked_code.rs` in the executor's tests switches each node between two codes at random, behind real routers. With bare labels
it finds wrong results. `qualified_versions.rs` in the forwarder's tests covers each kind of reply.
