# A function can administer a local cluster

**Found by** the developers (models), by reading. Under `nearfield up` without `--secure`, a sandboxed function could run `nearfield node remove --force`
or `delete` against its own cluster.

**Cause.** Without credentials, nodes trusted every process on their host. The sandbox hides files, but not TCP ports.

**Fix.** `up` writes a random token to the nodes' directory, which the sandbox already hides. Commands send it, and a node that finds the file requires it
for every administrative request but a read. The documented `GET` paths still need none.

| Option | Why not |
|---|---|
| Deny the ports with Landlock | It can only allow ports, so each start would add 65,000 rules. Edge routers serve calls on the same port. |
| Find the caller's process through `/proc` | It scans every descriptor of the host, and refuses an operator in another PID namespace. |
| Make `--secure` the default | Every documented `curl` command of the tutorial would fail. |

A cluster file of your own without `credentials` still trusts every process, since its nodes may share no directory.

**Test.** `a_function_cannot_administer_a_local_cluster_without_credentials`.
