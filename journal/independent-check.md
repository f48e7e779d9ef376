# The independent check

The product's checkers were written with its code, so they can share its mistakes. `audit/` was written from the requirements, the
README, docs/ and `--help`. docs/internals/audit.md describes it.

## Design

- **Own worker and own CBOR encoder.** The worker hashes the input that it received, blobs included, and the client hashes
  what it meant to send. Comparing only the reply's headers would trust the product's canonical form.
- **Liveness of the node, not of the execution.** Non-overlapping runs are weaker than the promise, which also forbids a rerun
  after a live node has finished. Workers therefore poll their node's process every 100 ms, even when idle.
- **`CLOCK_BOOTTIME` plus one offset per boot**, so that clock steps of a day do not reorder the history.
- **No exemption for the documented data-loss and third-run limits.** The five promises have none.

## First run on separate machines

Commit d335d47, twelve machines, 1,248,285 requests. No wrong result, no lost outcome among 320,000, no rerun beside a live
executor, and no third run among 78 rerun identities. It found:

| Finding | Evidence |
|---|---|
| A rolling restart delayed requests | 45 requests of 20 ms missed a 2 s deadline on an otherwise healthy cluster, shortly after compute nodes started. |
| The supervisor died of SIGHUP | Three times of three, when the kill timer fired in a stopped process tree. Found in exit statuses, not by a check. |
| Recovery from two lost replicas exceeded the documented 15 s | Requests sent 18.8 s and 15.5 s after the loss were still `unavailable`. |
| A node without a lease answered `busy`, not `unavailable` | 443 replies on the minority side of partitions, 3 of them for saved results. |
| A stall was noticed after 4.8 s | 3 calls on one execution, whose node was paused for 2 s at the last report. |

## Second run

Commit 0bfe974, with the same load and faults. The rolling restart made no short request miss a 2 s deadline, no supervisor died of
SIGHUP, and no saved result was refused for a lapsed lease. The 15 s bound and the late stall notice were changed in
docs/guarantees.md, not in the system; check 5c is unchanged, and a pause at the same instant would fail it again.

It found three new violations in 1,130,215 requests: a node that had just started answered `busy` for a saved result, a restarting
edge router answered `unavailable` for lack of a route, and a 90 s plan ran three times:

| Time | Event |
|---|---|
| 0 s | compute-2 starts it, 4 s after its zone's partition has healed. |
| 61 s | compute-2 and compute-5 are cut off and lose power. They return at 81 s. |
| 78 s | compute-1 starts it. |
| 96 s | Every compute machine loses power. |
| 105 s | compute-4 starts it. |

Two later changes, P-256 certificates and links opened in advance, were not in this run.

## Where the check was wrong

- It counted a draining edge router's 503 as a failure (3,752 times), which docs/http.md allows. It now allows that reply only
  when it is immediate, so a dropped pending call is still a violation.
- It assumed that a progress event is at most 250 ms old, and flagged 11 timeouts that came 2.3 to 2.5 s after one. Relayed
  events are older. It now derives the report's time from its fraction, and requires 2.9 s where it required 2.55 s.
- It allowed for the client's longest stall, but consecutive stalls add up: 11 replies seemed late at a client that was blocked
  for up to 0.38 s at a time. It now sums the call's last 3 s, and reconnects less.
- It required two recorded starts before `attempts-exhausted`, and failed once in CI. A claim is saved before its function starts,
  so a crash in between uses an attempt. It now requires two dead executors, and counts one without a start only if it died
  after the first request and while no recorded execution held the claim. This is weaker than before.
- On two cores, 72 workers starting at once made `nearfield status` time out. The local mode starts 42, and waits 10 s for it.

One local run with random faults, on a shared host where the clients themselves stalled for up to 2 s, broke no safety promise
but had 161 timing violations. They include 15 closed connections that were not explained. The timing checks need a machine
that gives the routers CPU time, as docs/guarantees.md says.

## Review of the loosened checks

A second model, again without the source, compared each check with its promise. All three loosened ones were weaker.

| Check | What it let through | Now |
|---|---|---|
| Deadline (2a), and the 3 s notices (5b, 5c) | 0.2 s plus any stall of the client, which reached seconds | `TCP_INFO` gives the reply's arrival in the kernel, so the client's stalls excuse nothing. The deadline's tolerance is 20 ms. The local mode keeps the old allowance, because its routers stall with its clients. |
| A draining edge's 503 (2b) | A refusal by any edge router in any healthy phase; any `busy` | Only by the router that is being stopped. No `busy` under the open-loop load. |
| Exhaustion (4c) | Any two executors that had died since the first request, so one power loss excused it | An executor without a start must have died within 15 s of a pending call, and the two must have died in turn. |

New checks: no rerun within the lease, the documented rerun times, availability with two replicas and after losing two, `reset`,
`retention`, `max_runtime`, program functions, the failure log and node revocation. New faults: an upgrade from release 0.1.0,
old, corrupt and empty disks, an outage of the controllers, and the revocation of a compute node under load.

## Third run

Commit 5fe5939, 1,674,074 requests. None of the second run's violations recurred, and every exhausted request had two recorded
starts. Shards that had lost two replicas answered again after about 13 s.

| Finding | Evidence | Outcome |
|---|---|---|
| Four plans reran 1.35 s after a crash, where 1 s is documented | The new process took 0.86 s to become active, and 0.22 to 0.99 s in about 40 other starts. The first guess, 0.2 s for each controller asked, fitted five samples and not the forty. | Twelve starting workers competed with the node for two cores. They now start after it. |
| 19 of 13,082 refusals by draining edge routers took 21 to 39 ms, against a limit of 20 | Each was sent at least 0.16 s after that router's first refusal, so none had been accepted. | The check was wrong to use latency alone. A slow refusal now passes only if it was sent after an immediate one had arrived. |

Two more errors of the check appeared in local runs:

- It attributed an executor's death to the phase of its last heartbeat, which came 4 ms before a long pause began.
- It flagged a silence of 3.25 s while every worker started on two cores. It had allowed for the client's stalls in the call's last
  3 s, not in the silence. That history cannot show a stall, but in the next two runs such silences coincided with 2 to 3.7 s of them.

A third model read the three corrections and found two too generous: a death was attributed to the phase 1 s after the last heartbeat
(now 0.2 s), and a stall after an event's arrival could excuse the silence before it.

## Fourth run

Commit 3930772, 2,904,195 requests, by another model without the source and with the checks unchanged. The third run's finding
did not recur: after 20 kills, 21 plans reran in 0.50 to 0.67 s.

| Finding | Evidence |
|---|---|
| An executor outlived its lease under the cgroup v1 freezer: one violation of 4a, two of 4c | compute-6 was frozen for 18 s. It was `dead` in the map at 11.4 s, when two plans became `attempts-exhausted`, and a third reran at 11.7 s. At the thaw, six of its twelve workers still saw its process, and one finished the third plan. No device got that result. Its supervisor logged the SIGKILL 0.14 s later. |
| A node exited when another program filled its disk | compute-2 logged `exiting: storage I/O failed: …/store/tree: No space left on device` as the fill ended, and was active 0.2 s later. The other two nodes with full disks did not exit. No execution was interrupted, so 8a passed; only the logs showed it. |

A process with only a SIGKILL timer reproduced the first finding. Under SIGSTOP it died on time. Under the freezer it stayed in
state D with SIGKILL pending, and died at the thaw without printing again. So the node cannot act after its lease, but its workers
can until the reaper kills them. The checks are right by the letter of P4, which says that the earlier process is dead, and the
documented exception covers only a hypervisor that stops the clock.

Two weaknesses of the check:

- Neither loss of two machines in different zones produced an `unavailable` reply, so the 13.5 s bound was apparently not exercised,
  although 8c passed. In a new cluster all 27 such pairs share shards; the rolling restarts had
  [narrowed the copysets](placement-and-reconfiguration.md#width-after-restarts). Choose the pair with `nearfield inspect` just before the fault.
- No check reads the nodes' logs or exit statuses. The first run's SIGHUP finding came from there too.

## Fifth run

Commit f4f1ef0, 2,112,663 requests, by another model without the source. The faults, their timing and the load are the fourth
run's; it took 24 minutes instead of 33, mostly because less time passed between the faults.

| Finding | Evidence |
|---|---|
| A failure notice was late under 8% packet loss: one violation of 5c | Nine requests waited for one stalled plan. Six in two zones got `progress-timeout` 3.00 to 3.07 s after its last report. Three in the third zone got it at 3.26, 3.26 and 3.301 s, against 3.2 s plus 0.1 s for clocks. Their retries all got the result within 21 ms of each other, so the clients' clocks do not explain it. |

The likely cause is a TCP retransmission of the report or the notice, which takes 200 ms or more; no packets were captured.
P5's bound of 0.2 s assumed only that routers get CPU time, and said nothing about network delay. The check is unchanged, and the
run was not repeated.

### When an executor is dead

After the fourth run, P4 says that an earlier executor has exited or been killed. The check now follows that: a process with
SIGKILL pending never returns to user space, and no program can make a frozen process exit. The only alternative is never to rerun
a silent host's work. A worker counts its executor as dead only if it has exited or `/proc/PID/status` shows SIGKILL pending.
A stopped or frozen process without it, or one whose status cannot be read, is alive. 4d becomes stricter, since an orphan's
second starts at the kill.

Frozen workers cannot see when the signal arrived, so the heartbeats alone would miss a kill between the rerun and the thaw.
An unfrozen process therefore sampled `/proc` about eight times a second. Repeat that in any run with a freezer pause.

| Time after the freeze | Event |
|---|---|
| 9.9 to 10.1 s | SIGKILL becomes pending in all 24 threads. The process's CPU time is the same in all 89 samples. |
| 11.6 s | compute-6 is `dead` in the map. |
| 11.9 s | Four plans rerun. |
| 18.0 s | The thaw. Two functions finish within 5 ms of the workers' last heartbeat; no device gets either result. |

Heartbeats also record `existed_at`, the old definition. With it, this run has four violations of 4a and none of 4c.

### Other observations

- Both losses of two machines hit nodes that shared shards (18 and 13 of 100 sampled identities), and gave 4,430 and 4,839
  `unavailable` replies. The last for a new request came 10.7 and 12.0 s after the phase's mark. The mark follows the partition
  by about 0.7 s, so 8c is that much too lenient; both losses are within 13.5 s with it added.
- No node exited on a full disk. None logged `disk full` either, so apparently no flush failed, and the run does not confirm the
  fix for the fourth run's exit.
- The revoked compute node was killed at the end of its lease, exited with 77 on its restart, and stayed stopped.
- After `node remove --force`, `status --wait` timed out with every shard replicated, while the lost machines' routers and
  controller were unreachable. The run polled the count of under-replicated shards instead.

One later local run failed 8a through an error of the harness. A crashing request killed its node, and the cluster recovered so fast
that the next phase, which allows no rerun, began within the 0.2 s to which heartbeats date a death. The local mode now waits that
long before the phase. The check is unchanged.

## Sixth run

Commit d6e80d0 (release 0.3.0), 2,676,432 requests, by another model without the source. It repeats the fifth run's faults, seed and
load, and adds blobs and results of several MB, 60 s of packet loss with more stalls, interrupted uploads and two kinds of full disk.
The replay is now shuffled. By an oversight, the final probes covered two edge routers instead of six.

| Finding | Evidence |
|---|---|
| One violation of 2a, probably of the measurement | A `deadline-exceeded` was read 32 ms after a 15 ms deadline. It came from a 0.2.0 edge router, 1.1 s into its drain, which answered another client four times in that interval. This client was blocked for 35 ms. Its read delay was recorded as 0, as it is after a close: only 3 of 671 replies from that router had one during 4 s of the drain, against 292 of 682 from the machine's other one. The check is unchanged, and the run was not repeated. |
| Full disks can give `unavailable` | With all nine disks full and the reserves used, 24 retries of waiting work got "fewer than two replicas of the request's shard are reachable". The table in docs/guarantees.md lists only results and `busy`. No check requires availability there. A rehearsal on 0.2.0 also had `unavailable` replies in that phase. |

### Network delay in 5c

After the fifth run, P5 added the network delay of the last report and of the notice to its bound. That is a fair reading of the
requirement: its 3 s say when a notice is due, no design can deliver one faster than the network, and a router cannot subtract a
report's transit time without synchronized clocks. The bound is open-ended, but 5b still limits a device's silence to 3.2 s with no
allowance. So 5c was stricter than the documents, and was replaced before the run. Two rehearsals on 0.2.0 shaped it:

| Version | Result |
|---|---|
| Router links only; the report is sent within 250 ms and relayed at once | It explained 11 of 17 notices beyond 3.3 s. It omitted the attached compute node, which relays progress to other zones. |
| Guess: a failover resets the 3 s | Wrong. On loopback, with zone routers or attached nodes paused or restarted during a stall, every notice came within 3.05 s. |
| With replica links, and reports that a node holds or repeats | 29 of 690 notices exceeded 3.3 s, the slowest at 4.33 s. Less the measured delay, none exceeded 3.04 s. |

A second model showed with synthetic histories that this could excuse a late product. A call without events used its whole wait as
the report's interval, one outage could count twice, and a full receive window or clock skew counted as delay. These were fixed before
the run. It accepted the result on two conditions, applied after the run and checked on the same record: a limit beyond the stall's
end is inconclusive, and each allowed call is printed with its route. The remaining weakness is the unknown route: under 60 s of
loss, the median allowance was 0.2 s whether or not a call needed it.

The old check would have found 14 violations in this run, all in the added 60 s. The original 15 s have only five stalls.

### Other observations

- A full disk alone fails no flush. Filling all nine while large results were computed gave about 100 `ENOSPC` returns per node
  (counted with `perf stat`) and no log line. Filling a disk as soon as a new value file appears failed the flush on three nodes of
  three, and none exited. That confirms the fix for the fourth run's exit.
- Faults at random times rarely hit an upload. The run gave one zone a lead of 50 ms, and injected the fault once a link had carried
  8 MiB. In 4 of 12 rounds with a node fault another zone won the election, so none was injected. The three corrupt blobs were never
  pulled to their wrong byte, so the executor's own digest check was not exercised.
- The 14 SIGKILLs that the run did not send itself were four crashing requests and ten expired leases.

## The full record of the last run before release 0.3.0

One 30-minute run of commit d6e80d0 has 2,676,432 requests, about 1,000 a second during the faults. The cluster has credentials
and three zones. Nine 2-vCPU virtual machines run the compute nodes, six zone routers and five controllers, and three 4-vCPU ones
run the clients and six edge routers. Their network is tunnelled, and their speeds vary. Plans take 8 s during the upgrade and the
rolling restart. Promises 1 to 5 are the README's. Timing checks allow 0.1 s between machines' clocks, and 20 ms after a deadline.

| Promise | Checked | Violations |
| --- | --- | --- |
| 1a own result | 2,501,002 | 0 |
| 1b active version | 2,081,503 | 0 |
| 2a one reply by the deadline | 2,675,279 | 1 |
| 2b no failure without a fault | 1,341,417 | 0 |
| 2c no request stays blocked | 719,207 | 0 |
| 3a one outcome | 2,501,002 | 0 |
| 3b no run after a reply | 720,935 | 0 |
| 3c no outcome lost | 706,441 | 0 |
| 3d saved outcomes are never busy | 1,547,697 | 0 |
| 4a one run per live executor | 720,964 | 0 |
| 4b at most one rerun | 118 | 0 |
| 4c exhausted only by two crashes | 25 | 0 |
| 4d no worker outlives its node | 1,029 | 0 |
| 5a pending while progressing | 19,508 | 0 |
| 5b notice after 3 s of silence | 1,336,806 | 0 |
| 5c notice after a 3 s stall | 6,644 | 0 |
| 6 no state left pending | 4 | 0 |
| 7 documented refusals | 67 | 0 |
| 8a no rerun within the lease | 105,861 | 0 |
| 8b rerun in the documented time | 48 | 0 |
| 8c available with two replicas | 574,914 | 0 |
| 9 reset, retention and max_runtime | 13 | 0 |

| Fault | Requests | Violations |
|---|---|---|
| None, with two version switches | 37,911 | 0 |
| Rolling upgrade of all 26 nodes from release 0.2.0 | 126,214 | 1 |
| Rolling restart | 143,447 | 0 |
| Drain during a 90 s plan | 92,486 | 0 |
| 18 kills of a compute process | 67,262 | 0 |
| Kills of two nodes of each role | 30,085 | 0 |
| Requests that crash their node | 6,208 | 0 |
| Clock steps of up to a day, with two kills | 26,523 | 0 |
| One full disk, then three | 33,809 | 0 |
| One zone's disks filled during a flush, which fails with `ENOSPC` | 25,897 | 0 |
| All nine disks filled while results beyond the reserve are computed | 46,473 | 0 |
| Every controller down for 20 s | 25,514 | 0 |
| An intact, old, corrupt and empty disk | 41,625 | 0 |
| A compute node revoked, then given a new certificate | 50,453 | 0 |
| Pauses of 1.5 to 8 s | 45,488 | 0 |
| Pauses of 12 s (SIGSTOP) and 18 s (cgroup v1 freezer) | 49,625 | 0 |
| A zone cut off; one-way partitions of a machine and a zone | 115,069 | 0 |
| 8% packet loss for 15 s, with reordering and duplication | 25,137 | 0 |
| The same for 60 s, with an additional stall every second | 97,793 | 0 |
| Three disks at 10 to 20 operations/s | 40,756 | 0 |
| 40 MB uploads whose device leaves, stalls or sends wrong bytes, or whose nodes are killed or paused | 164,682 | 0 |
| Power loss on one compute machine | 30,400 | 0 |
| Power loss on two | 47,303 | 0 |
| Power loss on all nine | 53,770 | 0 |
| One machine destroyed and replaced | 113,038 | 0 |
| Two at once, with `node remove --force` | 197,961 | 0 |
| Final repetition of every request | 941,503 | 0 |

The one violation is a `deadline-exceeded` that a client reads 32 ms after a 15 ms deadline, from a draining edge router that still
runs 0.2.0. The client is blocked for 35 ms of that call, and cannot read the kernel's arrival time once a connection has closed, so
the reply may have been timely.

An executor counts as dead once it has exited or has SIGKILL pending, as [P4](../docs/guarantees.md#limits) states. In the 18 s pause,
SIGKILL is pending 2.6 s before the first rerun, but the freezer delays the exit until 5.7 s after it. Requiring the exit would
give four violations of 4a. One frozen function finishes at the thaw, and no device receives its result.

An injected fault or a drain explains every exit in the node logs, and no node exits on a full disk. With all nine full, 24 retries
of work that waits for space get `unavailable`. 124 plans of 90 s return results.

| Event | Measured |
|---|---|
| Kill of a compute process to a plan's rerun (18 reruns) | 0.50 to 0.65 s |
| Freeze or revocation of one node to a plan's rerun (8 reruns) | 11.8 to 12.4 s |
| Loss of two replicas to the last `unavailable` for a new request (two losses) | 12.8 s and about 11 s |
| `node remove --force` of both nodes; then full replication | 4.6 s; 17 s |
| One 40 MB blob from three zones at once, to its result (24 blobs, 14 with an interrupted upload) | 1.0 to 3.5 s, with one run each |
| What all edge routers send upstream meanwhile, other load included (3 blobs without a fault) | 48 to 52 MB |

Three plans requested before the second loss stay `unavailable` until their nodes are removed, as documented.

| Waits of over 2.5 s in 85 stalls under packet loss | Calls | Longest |
|---|---|---|
| Within the limit without network delay | 750 | |
| Consistent with P5 only with the measured delay | 14 | 3.61 s |
| Inconclusive | 0 | |

Less the measured delay, no wait in the whole run exceeds 3.09 s.

## Reruns that the promises allow

Until release 0.3.0 only a node's crash allowed a second run, and an identity had one outcome for ever. Now a worker's crash, a
transient error, `delete`, `reset` and `cancel` each allow one too. A second model, which wrote none of the product, extended the audit.

| Option | Why not, or why |
|---|---|
| Exempt the functions that are deleted or cancelled from P3 and P4 | It would exempt exactly the new code. |
| Allow a rerun whenever the earlier worker is dead | A node that killed a healthy worker, or recycled one after its reply, could then run anything twice. |
| **Split an identity's runs into generations.** Each recorded permission starts one, and the old checks apply within it. | A run without a permission stays in its generation, where the old checks find it. A worker's death counts only if the audit caused it. |

### What it found

| Finding | How | Cause and fix |
|---|---|---|
| An edge router served a deleted result indefinitely after `delete` had succeeded. | By reading the order in which `delete` clears caches, then with a proxy that delayed the command's path to other zones by 1 s. More than 19,000 recorded reads of outcomes under deletion had not hit the window. | A cleared zone router refilled from another zone's uncleared one. Interests between zone routers now bypass the content store. Zone routers are also cleared twice, since a new entry can merge into an old one elsewhere; that part is by argument, and has no test. Clearing twice alone would leave two routers that refill each other. |
| A device's `cancel` answered 403, yet its own call got 409. | Check 2d: 10 of 3,615 calls in three runs, and none of 1,560 after the fix. | Two nodes had queued the request for different devices, and each decided alone. A first round now asks whether any node objects. Ranking `cancelled` above the refusal would have told a device that shared work had ended. |
| A stalled plan's callers got no notice for 5 s. | Check 5c, once, on a two-core machine while two nodes were rejoining. Progress events resumed 2.6 s into the stall. | After a failover, a full node counted its queue as progress before its first lookup had found the holder. It now waits for that lookup. My first two regression tests passed without the fix, because the node's own replica had the grant. |
| The same delay, for a call that was already queued when another node started its request. | Check 5c, once, in the same conditions. | **Open.** The record fits a queued copy that reported progress for 2 s more, until a periodic lookup found the holder, but does not prove it. |

Three of its first violations were its own. A `delete` that times out has still committed, so its repetition deletes again; recording both as one
command gave 186 violations of P3 and P4 on separate machines, and none once both were recorded. Check 4g saw the probes' unrecorded calls as runs without a caller. And the replay overloaded
the function with one worker per node, and gave up after eight `busy` replies; it now continues after `busy`, and only after that.

### Separate machines

Twelve virtual machines with credentials: six compute nodes and three hosts of zone routers and controllers with 2 vCPUs each, and three
with 4 vCPUs for six edge routers and the clients. Each run has 180 s of faults at about 1,000 requests/s, and then the replay. The faults
are killed and stopped workers, killed nodes, a pause, one-way partitions of a machine and of a zone, a clock step, a full and a stale
disk, power loss on one and on all nine servers, and a planned restart, during overload, batching, deployment, cancellation and deletion.

| Commit | Requests | Replies over 20 ms late | Other violations | As first checked |
|---|---|---|---|---|
| e782b6d | 278,048 | 21, by up to 54 ms | 0 | 186 more, from the repeated `delete` above |
| 503b7ac | 279,200 | 5, by up to 38 ms | 0 | 10,916 more, from one machine's clock |

The first run's clock step was undone in whole seconds, which left that machine 0.28 s behind in the second, beyond the 0.1 s that the
checks assume. Its executions started up to 0.32 s before their requests were sent. I estimated the offset from the least delays of 4,069
ordinary requests in both directions, shifted that machine's records by it, and checked again. The other machines were within 0.03 s.
Check 8b had nothing to check in the second run, and one pair of runs in the first, so the time to a rerun is effectively untested.

**Open: the late replies are real.** I first blamed the clients on the same machine. In the second run they had niceness 10, and during
each of the five calls the edge router had at most 5 ms of run-queue time and 35 to 92 ms of CPU time. Its event loop was busy. Four
came just after the power loss, beside retried uploads of 1 to 3 MiB. The router hashes a multipart blob on its event loop, which is
my guess at the cause; I did not profile it.

### Late replies on a loaded host

With compilers holding a 32-vCPU host at a load average near 130, two local runs had 13 replies up to 1 s late and two silences of over
4 s, all within the same 50 s. Later runs sampled the edge routers' run-queue time from `/proc/PID/schedstat` every 10 ms. At a load of 30 to 95,
7 of 164,000 replies were 20 to 93 ms late, which the local tolerance allows. In each, the router had waited for a CPU at least as long as the reply was late.
The tolerances were left as they were.

### Two cores

On two-core virtual machines the first version took over five minutes. Seventy workers' heartbeats used 76% of a core, so idle workers
now beat once a second, apart from three per node. The client rescanned a large event for each chunk, which blocked it for seconds.
Three of six runs still failed a timing check, with 18 nodes and 75 Python processes competing as equals. The audit's own
processes now run at niceness 10, and six of six pass, in 131 to 179 s. No tolerance changed. That also hides the starvation under which
both violations of 5c above appeared.

Confined to two of the loaded host's busy cores, the audit collapsed: edge routers waited 25 times as long as they ran, and `delete` could not reach them for 90 s.

## Release 0.5.0

A run of 87cb740 on twelve machines (2,047,367 requests) had left three extra runs, one late reply and eight outcomes that were not replayed.
Another model, which wrote none of the product, read the release's design changes and aimed a schedule at each.

### What directed schedules found

| Finding | How | After the fix |
|---|---|---|
| A cancellation left the waiters on other nodes to restart the work. If a killed node prolonged it, it ended that run too: the three extra runs. | I aimed kills at cancellations in flight, and no check failed. The traces showed the restart in 133 of about 700 cancellations, with both nodes alive. The permission for one new run had hidden it, so check 4j is new. | None, with the [fence](lookup-and-cancel.md) |
| A parent that was called again after its cancellation got `unavailable`, because its new child call got `cancelled`. | One violation of 2b in a rehearsal; then 15 of about 60 with a call aimed at it | None |
| A cancelled submission ran on another node. | 4i, 1 of about 330 | None |
| A saved request got `cancelled` during a one-way partition. | 3d, three calls on separate machines. `crash-cancellation` now aims at it. | None of 9,229 |
| Referenced bytes outlived `delete` after a parent had passed them on. | 3f, 495 of 11,052 probes, at all three sizes. Plain calls and submissions leaked in none. | None of 5,868 |
| A stall's notice came after 5 s, or never. | 5c, three calls. I first took it for the documented pause of a relay, but in the second trace the executor ran throughout. Pausing a relay 2 s into many stalls, so that the call moves to a full node, gave 21 of 204 (0.4.0: 3). | 0 of 204; a hand-off had counted as progress. |
| An accepted job was deleted although one synced copy survived. | By reading the rule that drops a copy which two replicas lack. With a zone down at the submission, a crash of the rest and one empty disk, 9 of 14 jobs were lost; with intact disks, none. Random kills and disk faults had lost none of 1,303. | 0 of 14 |

### Where the check was wrong

- **Eight nested outcomes were not replayed.** That record is lost, so this is an inference. A changed outcome would have failed 3a, and the parent has
  one binding. Compute machines record nested calls, and a parent that first runs in a client's replay makes new ones. With the compute machines replaying
  last, none was missed. Check 3c now says whether the replay failed to request an outcome or to get it.
- **A cancelled run counted as a crash** if its node drained or died afterwards: 30 violations of 8b, 13 of 2b and one of 4a. A crash now needs a fault,
  a run that was not cancelled long before, and another process for the rerun. Each of the three removes an excuse for a rerun that has no permission.
- **The replay gave up after a minute of `busy`**, which it caused itself: that function's workers were 98 to 100% busy for two minutes. It also never
  repeated a refused submission. Together these were 115 violations of 2c.
- **An exiting edge router refuses new calls with a second text**, which 2b took for a dropped call. It is allowed only from the stopping router, within 20 ms
  and before any progress. A second model checked this change.

### Two findings of release 0.4.0

- The reply 32 ms late from a draining edge router was the [client's measurement](arrival-times.md#the-late-reply-of-a-draining-edge-router). With that corrected, three
  edge routers drained under load on separate machines, and none of that phase's 37,896 replies was late.
- The silence of all edge routers for 3.4 s after a start did not recur. In ten starts each, alternating, on 32 vCPUs at a load average of 45 to 87, the slowest call
  of the first 6 s took 158 ms on 0.3.0 and 71 ms on main. Since the old release does not show it either, this proves no fix, and the cause is unknown.

### Tests that others had changed

| Change | Verdict |
|---|---|
| The simulator's check of submitted jobs, relaxed twice | Weaker. A crash's tombstone counted as an outcome, one crash as exhaustion, and any retryable failure of a cancellation excused a lost job. Restored, and reviewed again. |
| The forwarder's test of a lookup without a version | It lost the case that another version's result is never returned. Restored as an executor test. |
| An offered blob of 65,536 instead of 70,000 bytes | The behavior had changed on purpose, but no test covered the larger offer any more. Restored. |

## The last check before release 0.5.0

A further model, which wrote none of the product, checked a release build of fd6d3e0.

### Upgrades

| Audit, on one machine | Requests | Outcomes that the replay returned unchanged | Violations |
|---|---|---|---|
| `upgrade` from 0.3.0 (e07d2e4) | 15,583 | 5,193 | 0 |
| `rolling-upgrade` from 0.4.0 (1867206) | 22,385 | 5,292 | 0 |

### Late replies after a power loss

The cluster ran on twelve virtual machines: nine servers with 2 vCPUs, and three with 4 for six edge routers and the clients. Five power losses of all
servers in 145 s made 159 of 256,469 replies over 20 ms late, by up to 380 ms, and 49 calls were silent for 3.2 to 3.45 s. The profiler was running, and this run had no replay.

| Suspect | Measurement | Result |
|---|---|---|
| The client's measurement | Kernel timestamps of the request's first packet and the reply's last | No: 157 of the 159 were over 20 ms late there too. |
| The hypervisor | Steal time, and a real-time thread on each vCPU | No: mostly under 20 ms on all four vCPUs together |
| The run queue | `schedstat` of the event loop every 4 ms | Secondary: the loop ran for longer than it waited before 133 of the 159. |
| Hashing or TLS handshakes, as guessed before | `perf` samples between each timer and its reply | No: each under 5% |
| Page faults | The same samples | **Yes:** 73% of 1,559, against 9% in the whole run. A new page cost 2 to 3 µs. |

The trigger is the servers' return: 145 of the 159 came within 2 s of it. Call stacks of page faults, taken on one machine, show the router encoding every request that had waited
for a route, with its image, in one turn and into one buffer that doubles. A quarter of the fault samples were in `memset`, without a stack. By reading, that is the
content store, which each `delete` replaces with 8 MiB of zeros.

### Other findings

| Finding | Evidence | Cause |
|---|---|---|
| A forward step of the wall clock fails fresh requests. | Found by reading. With 25 simulated steps a second, 19 violations of 2a and 2b in 2,249 calls, and none without steps. A 10 s deadline was "exceeded" after 1 ms. | A socket's timestamp is on the wall clock, so a step before the read counts as the request's age. |
| A draining edge router fails nested HTTP calls. | 69 violations of 2b in one drain. The local audit drained no edge router under `pipeline`. | The gateway moves to another edge router only if it cannot connect, and a function has only the gateway's address. |
| A device cancels another's call without the right. | One violation of 2d on separate machines, then 8 with a step aimed at it | An edge router reports a merged second caller lazily, after 25 to 50 ms per hop. A cancel through another router arrives first. |

Check 2c was wrong for three parents whose child was exhausted: their error is documented as unsaved, so they have no final reply. It now accepts that only if the parent's
own run recorded the child's reply, and the replay confirms it.

### The full schedule on fd6d3e0

All 13 scenarios ran on those machines for 810 s, at about 1,400 requests/s. The faults were four pauses, four one-way partitions and one of both ways, power loss on one, two
and three machines and three times on all nine, killed and stopped workers, killed nodes of each role, a stale and an empty disk, clock steps, one and six full disks, and drains
of each role. Of 1,922,463 replies none was a wrong result, and the replay returned all 458,700 outcomes. No request ran more often than allowed.

| Check | Violations | Cause |
|---|---|---|
| 2a | 34 late, by up to 180 ms | 29 at the servers' return, as above. The others were 20 to 29 ms late, after 11 to 18 ms in the run queue. |
| 5b | 22 | The same return |
| 2a | 2 early | Real clock steps, as above |
| 2b | 56 | The draining edge router, as above |
| 2b | 1 | An edge router that has just started fails a call that names a version, instead of waiting for routes. |
| 3d | 147 | Under an edge router's limit, a replica answered `busy` for a saved result that it lacked: after a power loss on two machines, and with full disks. |
| 4j | 3, of one request | A cancellation reached the caller on one edge router, but not those on another. Their Interest may have been between nodes; that is unproven. |
| 3f | 2, of one request | The audit's: a probe does not allow for `attempts-exhausted`, and a power loss hit its second attempt. |
| 2b | 8 | My schedule: two requests that crash their node had an attempt left for the replay. |
| 8b, 8c | 2 and 11,937 | My schedule: it marked six kills, 5 s apart, as single faults, but a drain was still moving shards. From the third kill, shards lacked two replicas. |

`rollback` ended early. After the full disks, the edge routers limited its function for over 90 s, in which one request got no result.

With the first fixes (a4d3ec4), the five power losses gave 87 late replies of 255,114, by up to 148 ms, and 13 violations of 5b. Those machines had older processors. Page faults fell to 21% of the
samples, and `memset` vanished from them. The loop ran for 44% of the time between timer and reply. In these three runs the clients' niceness had no effect on the routers, because each
was in an autogroup of its own.

### After the fixes

On one machine, a build of f41fbc0 without link-time optimization has no violation in `local` (21,403 replies, with the new drain and merged cancellation), in `upgrade` (15,522), in `rolling-upgrade`
(22,629), or with simulated clock steps, forward (3,234) or alternating (3,347).

The full schedule then ran on that build, on the older processors. The clients' niceness was effective, the crashing requests were exhausted before the replay, and the six kills lost their marks
as single faults. Three marked kills of a fully replicated cluster were added. Of 1,964,722 replies none was a wrong result, the replay returned all 473,270 outcomes, and no request ran more often than allowed.

| Check | Violations | Cause |
|---|---|---|
| 2a | 619 late on one machine, by up to 232 ms | Mostly its host. A real-time thread there stalled for a median of 25 ms between timer and reply, also without a fault. 24 stay late without those stalls and the run queue. |
| 2a, 5b | 6 failed connections; one silence of 3.204 s | The same machine, whose clients were blocked for 2 to 5 s meanwhile. `reference-deletion` also timed out there, with three attempts logged in 90 s. |
| 2a | 17 late of 874,994 on the other two, by up to 88 ms | **Open.** 14 had a deadline of 15 ms and came within 3 s, while their zone was cut off. The loop had run for 11 to 37 ms, and waited for 14 to 57. They were not profiled. |
| 3d | 147 | As before; this build precedes the fix. |
| 2b | 1 | **Open.** A cancel got `unavailable` after 0.6 s, "a node that may have the request has not answered", while a compute node drained. |
| 2b | 12, of two requests | Very probably the audit's: its client reused a connection after the draining edge router's `Connection: close`. It no longer does. |
| 1d | 3, of two requests | The audit's: as with 3f, the probe does not allow for `attempts-exhausted`. The logs show each second attempt starting on a node that was then killed. The probes are unchanged. |

## The final commit of release 0.5.0

Another model, which wrote none of the product, repeated the full schedule once on the release build of 833d649, with the same plan, load, checks and tolerances.

**The machines were larger.** The earlier ones were below the [sizing rule](../docs/operations.md): servers had 2 vCPUs, and two edge routers shared 4 with the Python clients,
which mixed CPU shortage into the timing results. Here the nine servers had 4 vCPUs. The three client machines had 8, of which the edge routers were pinned to two and the clients
to the other six. So fewer timing violations than above cannot be credited to the fixes alone. The processors were AMD EPYC of family 26, and the network was tunneled.

Of 1,941,354 replies none was a wrong result, the replay returned all 491,672 outcomes, and no request ran more often than allowed. All 35 checks were exercised. **The audit failed on 2a**, and on no other.

| Check | Violations | Cause |
|---|---|---|
| 2a | 2 early: `deadline-exceeded` within 1 ms, for deadlines of 2 and 20 s | **The product's, and open.** The clock stepped by 30 s 80 times in 8 s. Each connection's previous request preceded a backward step, and the failed one was sent within 1 ms of the next forward step. That is the case that [the fix leaves](arrival-times.md#wall-clock-steps). Both failures were retryable. |
| 2a | 19 late, by 21 to 47 ms, all with a deadline of 15 ms | Real, not the client's measurement: 18 were at least 20 ms late on the wire too. Probably the hypervisor, as below. |

Between each late reply's timer and its last packet, the machine's eight vCPUs had 50 to 320 ms of steal time in all, and a real-time thread stalled on an edge router's vCPU. 18 of the 19
were on one machine, which had 16% steal time and 26,843 such stalls; the other two had 7 to 8%, and under 3,000 each. For 14 the event loop was sampled: it ran for 5 to 18 ms and waited for 2 to 32.
Nothing was profiled, so the product's share is not established.

| Earlier finding | In this run |
|---|---|
| A clock step fails fresh requests | Recurred, as above, but only after two opposite steps |
| Late replies and silences at the servers' return | None |
| Late replies in a zone that is cut off | One of the 19, by 24 ms |
| A draining edge router fails nested calls; a new one fails a named version | None |
| A device cancels another's call | None in 48,734 checks |
| `busy` for a saved result | None in 878,553 checks |
| A function stays limited after full disks | No: the limit's refusals ended within 3 s of the disks' recovery, and `rollback` finished. Nothing was fixed, and the servers had more CPU time. |
| A cancellation misses waiters; a cancel fails during a drain | None. Each had occurred once and has no established cause, so both stay open. |

`reference-deletion` ended with an error at about its scheduled end, after 12 minutes: the cluster map had reached its [limit of 1,000 deletions](../docs/internals/retention.md#deletions), and refused
another `delete --params`. The refusal is by design, and the scenario does not allow for it. The operations page of that commit does not mention the limit.

| Audit, on one machine | Replies | Outcomes that the replay returned unchanged | Violations |
|---|---|---|---|
| `upgrade` from 0.3.0 | 15,708 | 5,284 | 0 |
| `rolling-upgrade` from 0.4.0 | 21,615 | 5,089 | 0 |

**Review of 5999ea8**, which makes the client honor `Connection: close`: it weakens no check. It only keeps a new call off a connection whose last response announced its close, as HTTP/1.1 requires.
It adds no retry, and an unannounced close or a dropped call is recorded and judged as before. The 12 violations of 2b that it was meant to remove did not recur.

### After the second clock fix

Another model, which wrote none of the product, repeated that run once on the release build of 4f8ef26, with the same machine sizes, pinning, plan, load, checks and tolerances.
Of 1,943,159 replies none was another request's result, the replay returned all 491,231 outcomes, and no request ran more often than allowed. The same 80 clock steps caused no early
`deadline-exceeded`; two occurrences before make that weak evidence. `reference-deletion` again reached the limit of deletions. **The audit failed on four checks.**

| Check | Violations | Cause |
|---|---|---|
| 3e | 44, of one saved error | **The product's, and open.** `reset --all` ran while all disks were full and exited with 0, but the error was served for 8.7 s more, until the next `delete`. See below. |
| 3d | 1 | **The product's, and open.** 1.3 s after its start from a power loss, a node answered `busy` for a result that had been delivered 0.12 s before the call. By reading, a queued job is refused without a second lookup once `was_found_unsaved` is set; that this happened is unproven. |
| 2a | 25 late, by 20 to 47 ms | 23 were at least 20 ms late on the wire too, and 24 had a deadline of 15 ms. 23 were on one machine, with 11% steal time against 3 and 8%. For 21 a real-time thread stalled on an edge router's vCPU. **Four had no such stall and are open:** the loop ran for 13 to 25 ms and waited for 5 to 29. Nothing was profiled. |
| 1d | 5, of one request | The audit's, as before: the probe does not allow for `attempts-exhausted`. The second attempt's node restarted 0.6 s after that attempt began. |

The logs show four identities whose reset got `unavailable`. Three were cleared once the disks had space. The fourth has no entry from the next node in order, on which calls for the surviving error were pending.
By reading, a node answers "the request is running" if any job of the identity stays pending for 1 s, and `reset_failures` ignores that refusal without a warning. This was not reproduced.

| Audit, on one machine | Replies | Outcomes that the replay returned unchanged | Violations |
|---|---|---|---|
| `upgrade` from 0.3.0 | 15,409 | 5,162 | 0 |
| `rolling-upgrade` from 0.4.0 | 22,570 | 5,356 | 1, of 2d |

**`rolling-upgrade` failed.** A device cancelled through another edge router 22 ms after a second caller had merged, and both got `cancelled`. That matches the [earlier finding](#other-findings).
Its fix needs new routers, and all of them still ran 0.4.0.
