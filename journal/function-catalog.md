# What a function version is

## Problem

In 0.3.0 a version was a string in each node's functions file. With `blobs` missing from one node's file, 24 of 60
results were computed without their image and saved. An edited script mixed old and new answers as workers restarted.
Editing `version` on one node moved all traffic, because a function without an activation used each node's first listed
version and routers adopt the highest epoch. Deployment meant copying code to every machine and restarting it.

## Decision

The map holds each version: a digest over the keys that affect results and a manifest of its files. Routes are built
from the map alone. A version's files come from one of two sources, and everything after that is shared.

| Option | Verdict |
|---|---|
| Always package the functions file, and never read it on a node | One path, but it breaks 0.3.0 files: a script's sibling modules and models are not named anywhere, and with `init` the code is on the nodes and not on the operator's machine. |
| Always run in place and only verify | No deployment, and a worker that reads its model per request mixes answers. |
| Copy the pinned files, and link the rest of the directory | Output files would land in the copy, and absolute paths would bypass it. |
| **In place without `files`, from a copy with it** | 0.3.0 files work, and a declaration that lists its files is immune to edits. |

**Who pins an installed version.** The first node to register was the simplest rule, but then the one node with a mistake
can define the version and the other 149 differ. Waiting for a majority blocks a version that only two GPU nodes have.
The leader pins at once on a majority, and otherwise takes the most frequent proposal after 1.5 s. A node runs an
installed version only from its own declaration, so a compute node's proposal cannot make another node run a command.

**Staging.** The first design published a version and then started its workers. A typo then used up the name, since
nothing proves that no result exists. A staged version has no route and is never served, so it can be replaced.

**Edits under `up`.** Reloading on save was rejected. All local nodes share one file, so an edit for a canary would take
all the traffic. Refusing to start with an unchanged `version` was rejected as well, since every 0.3.0 file has one. `up`
pins the edited code as `VERSION+DIGEST`. Nodes match by content and not by name, so they need no special case for it.

**Files that appear later.** The default pins the files that `command` names, and commands also name their logs. A file
that was absent at the pin is ignored. That would leave a script unpinned for ever if the nodes started before it was
installed, so a pin with no file at all may be completed once.

**The check before a start** compares device, inode, length and `ctime`, and hashes only on a change. A file younger than
20 ms is never cached, because a second write can share its timestamp.
It was 1.1 s at first, and every worker of a
fresh package then hashed the model again.

**A wrong guess:** that checks at a worker's start suffice. A worker that reads its model lazily, or for each request,
answered from the edited file under the old version. Replies of in-place workers are now checked as well, on a blocking
thread, and a failure replaces the workers. Checking the script too would stop a cluster under `up` at every save.
