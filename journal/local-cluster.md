# Local clusters and fault injection

## Problem

Tests need hundreds of real node processes on one host, several clusters side by side, and faults
that the nodes do not take part in, all without root.

## Isolation

A partition must be silent. A closed connection triggers failover at once, and so tests the easy case.

| Option | Outcome |
|---|---|
| A switch inside the node | Not built. It would test the switch, and it fails on a stopped process. |
| A proxy on every link | Not built. It doubles the wake-ups of every benchmark, and its kernel acknowledges the bytes that it holds back. |
| Network namespaces or nftables | Not built. They need privileges, or hide the cluster from the user's `curl`. |
| `SO_ATTACH_FILTER` on sockets duplicated with `pidfd_getfd` | The first plan. A ten-line trial as an unprivileged user failed with `EPERM` on a TCP socket, on Linux 7.3. It also drops only incoming packets, so an isolated edge could still have written to its devices. |
| `TCP_MD5SIG_EXT` on the same duplicated sockets | Chosen. The same trial passed without privileges. A key on one end drops both directions, a key on a listener drops SYNs by source prefix, and removing the key lets TCP retransmit. |

Each node dials from its own 127.64.x.y address, so that a listener can tell an isolated dialer
from the others. The data path has no cost while no node is isolated.

A cut-off executor is killed by its lease timer, and its supervisor then starts a process whose
listener has no key. `up` therefore polls every 5 ms for dead listener owners while any node is
isolated. Passing listeners down from `up` would close that gap, but a killed node would then
accept connections instead of refusing them.

HTTP is deliberately left reachable: tests read an isolated node's metrics.

## Ports

A port must stay free while its node is down for a fault. Binding port 0 gives an ephemeral port,
which any of 30,000 device connections could then take. So ports come from outside the ephemeral
range, and clusters reserve them in blocks of 16 with abstract Unix sockets. Unlike lock files, those
have the scope of the network namespace and need no shared directory.

## Stopping

SIGTERM drains a compute node into the others, which makes no sense for all nodes at once. `up` sends
SIGSTOP to every group and then SIGKILL, so no node reacts to another's exit. Every resume thus
exercises recovery from the crash of all processes. The default 18 nodes start in 0.4 s.

`up` is a subreaper and waits for a node's whole process group, so a restart never races with the
old process for a port or a file lock. `PR_SET_PDEATHSIG` covers a SIGKILL of `up` itself. That signal
follows the spawning thread, so the test harness starts `up` from a thread of its own.
