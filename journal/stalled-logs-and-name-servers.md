# Nothing outside blocks a node

An independent tester (a model) found two ways in which an ordinary host stopped a cluster.

## A stalled log reader

The event loop wrote each line to standard error, so a full pipe froze it, and one stalled collector froze every node.

| Option | Verdict |
|---|---|
| Make standard error non-blocking | The flag belongs to the open file, which other processes share, and a short write cuts a line. |
| `tracing-appender`: a bounded queue and a thread | Chosen. SIGKILL can now lose the last lines. |

The queue is flushed by an exit handler. A first version also flushed when the runtime ended, which ended the log before the node had
logged why it could not start. A panic's report is bounded by an alarm, since a node that hangs is worse than one that crashes.

## A silent name server

With the first of two name servers silent, each lookup takes 5 s. Links between nodes already tried their last address beside the lookup.
Nested calls (1 s to connect) and commands (2 s) did not, and failed.

| Option | Verdict |
|---|---|
| A DNS library that asks all servers at once | It ignores `nsswitch.conf`, so names that work on the host could stop working. |
| Longer timeouts | Every nested call that needs a connection takes 5 s. |
| One resolver for all connections, which falls back on the previous addresses after 100 ms | Chosen. It replaces the links' own rule. |

The gateway resolves its edge routers when it learns of them, and a command's first lookup does not count towards its timeout. A lookup that
fails is still an error, because the address of a removed host may belong to another. The table first had a lock that no caller waited for,
to be safe in a forked client. Its test then hung: a reader in a loop made the lookup skip its update.
