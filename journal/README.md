# Journal

Each entry describes the system as it was when the entry was written: the problem, what was tried, and the numbers. For today's
behavior, read the [manual](../README.md#documentation) and the [internals](../docs/internals/README.md). For the bugs that
are open today, read [Known issues](../docs/known-issues.md).

Each subsystem lists its design decisions first, then its bug records, and then its measurements and reviews. **Superseded** means
that a later entry has replaced the design, the fix or the figures. The index and these marks are model-labelled. Add each new entry to it.

| Subsystem | Start with |
|---|---|
| [Identity and protocol](#identity-and-protocol) | [identity](identity.md), [canonical-encoding](canonical-encoding.md) |
| [Routing and overload](#routing-and-overload) | [direct-forwarding](direct-forwarding.md), [load-shares](load-shares.md) |
| [Transfers](#transfers) | [blob-transfer](blob-transfer.md), [small-inputs](small-inputs.md) |
| [Event loop, threads and TLS](#event-loop-threads-and-tls) | [event-loop-libraries](event-loop-libraries.md), [io-threads](io-threads.md) |
| [Client libraries and HTTP](#client-libraries-and-http) | [client-interfaces](client-interfaces.md), [client-runtime](client-runtime.md) |
| [Scheduling](#scheduling) | [fair-scheduling](fair-scheduling.md), [work-stealing](work-stealing.md) |
| [Jobs and cancellation](#jobs-and-cancellation) | [job-register](job-register.md), [cancel-locks-the-register](cancel-locks-the-register.md) |
| [Workers and their failures](#workers-and-their-failures) | [function-processes](function-processes.md), [worker-health](worker-health.md) |
| [Sandbox](#sandbox) | [function-sandbox](function-sandbox.md), [secrets](secrets.md) |
| [Calls between functions](#calls-between-functions) | [calls-from-functions](calls-from-functions.md) |
| [Packages and requirements](#packages-and-requirements) | [function-catalog](function-catalog.md), [function-copies](function-copies.md) |
| [Deployment and activation](#deployment-and-activation) | [rollouts-in-the-controller](rollouts-in-the-controller.md), [who-confirms-versions](who-confirms-versions.md) |
| [Claims, replication and repair](#claims-replication-and-repair) | [claims](claims.md), [committed-results](committed-results.md) |
| [Membership and controllers](#membership-and-controllers) | [leases-and-fencing](leases-and-fencing.md), [witness-groups](witness-groups.md) |
| [Sites and rooms](#sites-and-rooms) | [routing-between-sites](routing-between-sites.md), [operating-several-sites](operating-several-sites.md) |
| [Storage](#storage) | [result-files](result-files.md), [storage-engine](storage-engine.md) |
| [Retention, deletion and reset](#retention-deletion-and-reset) | [age-counter](age-counter.md), [retention-and-caches](retention-and-caches.md) |
| [Backup and old disks](#backup-and-old-disks) | [backup](backup.md) |
| [Credentials](#credentials) | [credentials](credentials.md) |
| [Installation and monitoring](#installation-and-monitoring) | [monitoring-and-deployment](monitoring-and-deployment.md), [request-log](request-log.md) |
| [Tests and tools](#tests-and-tools) | [simulator](simulator.md), [simulated-interleavings](simulated-interleavings.md) |
| [Performance of the whole system](#performance-of-the-whole-system) | [where-the-time-goes](where-the-time-goes.md), [cost-against-the-peer](cost-against-the-peer.md) |

## Identity and protocol

Design decisions:

- [Request identity in routers](identity.md)
- [Canonical encoding](canonical-encoding.md)
- [Keys and caches include the digest of a version's code](qualified-versions.md)
- [How long a pending entry lives](entry-lifetime.md)
- [Counting a deadline from its request's arrival](arrival-times.md)
- [Tagged fields for the map and the control messages](tagged-control-messages.md)
- [A cluster runs one wire version](one-release-per-cluster.md)

Bug records:

- [The float 2^60 has two identities](large-float-identity.md)
- [Unequal NumPy parameters merged](numpy-parameters-merge.md)
- [Unequal mappings were all sent as `{}`](dict-subclass-merges.md)
- [`array.array` parameters were refused](standard-array-refused.md)
- [Legal float parameters were `too-large`](python-parameter-size.md)
- [New map fields stalled the rolling upgrade](map-fields-stall-rolling-upgrade.md). **Superseded** by [tagged-control-messages](tagged-control-messages.md).
- [A raw `+` in `params` gets the result for a space](plus-in-query.md)
- [A version's digest omits `directory`, and keys hold 48 bits of it](digest-omits-directory.md)
- [A mapping's repeated keys are dropped, so unequal parameters merge](repeated-keys-merge.md)

Measurements and reviews:

- [Conformance with NDN forwarders, HTTP and TLS](conformance.md)

## Routing and overload

Design decisions:

- [Forwarding from the edge straight to the executor](direct-forwarding.md)
- [Where a request goes under load](load-shares.md)
- [Queueing at the replica, or the better of two nodes](queueing-or-two-choices.md)
- [A window that tells a stall from an overload](transit-time-window.md)
- [The edge router's window](edge-window.md). **Partly superseded** by [transit-time-window](transit-time-window.md).
- [An overload of frames that the window did not see](overload-with-frames.md)
- [Why congestion outlasted a zone's return](congestion-feedback.md)
- [A zone's return](zone-return.md)
- [Refusals that a router should not have passed on](router-refusals.md)
- [TCP settings for idle links](idle-links.md)
- [Which compute node a zone router asks](placement-strategy.md). **Partly superseded** by [load-shares](load-shares.md).
- [A next hop that is slow but not silent](slow-next-hops.md). **Superseded** by [load-shares](load-shares.md).
- [Shedding new work at the edge](edge-shedding.md). **Superseded** by [edge-window](edge-window.md).
- [Shedding load when an event loop is saturated](event-loop-overload.md). **Superseded** by [edge-window](edge-window.md).

Bug records:

- [A function stayed limited long after an overload](window-filled-by-long-runs.md)
- [A closed link crashed a router during a change of version](closed-link-crashes-router.md)
- [A shed call got `busy` although its result was saved](shed-call-for-saved-result.md)
- [A request timed out in a zone whose last node was removed](withdrawal-across-zones.md)
- [An idle edge router stayed ready while its zone routers were paused](idle-edge-readiness.md)
- [An edge router without zone routers was ready](ready-without-zone-routers.md)
- [A replaced zone router was unused](replaced-zone-router.md)
- [Edge routers gained memory beyond their caches](router-memory-growth.md)
- [A draining edge router cut its last replies](drain-truncated-replies.md)
- [One NDN client held an edge router's drain](stock-client-blocked-drain.md)
- [A second backlog during a CPU overload](overload-relapse.md). **Superseded** by [transit-time-window](transit-time-window.md).
- [An answered call ran again](answered-call-ran-again.md)
- [A router served a superseded version](router-served-a-superseded-version.md)
- [A slow upload counted as a delay](upload-counted-as-delay.md)
- [A confirmation made delayed copies seem recent](confirmation-hid-delay.md)
- [A delayed copy stayed pending for 30 s](unconfirmed-copy-stayed-pending.md)
- [Removed compute nodes raised a zone's majority](removed-nodes-raised-the-majority.md)
- [A cut-off edge router denied a new function](cut-off-edge-denied-a-function.md)

Measurements and reviews:

- [One router core](router-throughput.md)
- [Losing a zone, and devices that fall behind](zone-loss.md)

## Transfers

Design decisions:

- [Moving content that does not fit in a packet](blob-transfer.md). **Partly superseded** by [small-inputs](small-inputs.md) and [upload-windows](upload-windows.md).
- [Sending small inputs with the Interest](small-inputs.md)
- [One upload for all zones](one-upload.md)
- [The window of an upload](upload-windows.md)
- [Many devices that download one result](paced-downloads.md)
- [Reading a large stored result](large-result-reads.md)
- [Results as inputs](references.md)
- [Inputs stay in the buffers in which they arrive](zero-copy-inputs.md)

Bug records:

- [Transfers failed while a slow link carried their bytes](slow-link-transfers.md)
- [One slow device made other devices' transfers busy](slow-device-memory.md)
- [A slow uploader delayed a fast device's identical call](slow-uploader-delays-merged-call.md)
- [A merged request uploads bytes during another device's slow upload](merged-request-uploads-sample.md)
- [A fast device waited behind a slow one at a second edge router](fast-device-behind-sampled-router.md)
- [An upload stayed with the last sampled device, however slow](upload-stays-with-last-sampled-device.md)
- [Three silent devices made a healthy device's identical call fail](several-silent-uploaders.md)
- [A silent device delayed each blob of a merged call](silent-uploader-per-blob.md)
- [Silent devices at three edge routers failed a healthy device's upload](silent-uploaders-at-several-edges.md)
- [A download waited until one of 16 others had ended](downloads-wait-for-slots.md)
- [The results of dropped calls kept a slow device busy](dropped-call-holds-result.md)
- [A paused caller lost a saved large result](expired-result-offer.md)

Measurements and reviews:

- [A pipeline's traffic](pipeline-traffic.md)

## Event loop, threads and TLS

Design decisions:

- [Back to tokio and rustls](event-loop-libraries.md)
- [I/O threads](io-threads.md)
- [Pacing a busy event loop](paced-event-loop.md)
- [Splitting the protocol thread, and four other designs for dense nodes](splitting-the-protocol-thread.md)
- [Event loops on a host that is short of cores](core-shortage.md)
- [The copies in TLS](tls-copies.md)
- [rustls's unbuffered API](unbuffered-tls.md)
- [Nothing outside blocks a node](stalled-logs-and-name-servers.md)
- [Fat LTO](fat-lto.md)
- [tokio or a direct epoll loop; writing at once or batching](event-loop.md). **Superseded** by [event-loop-libraries](event-loop-libraries.md).
- [The cost of TLS on idle links](tls-records.md). **Superseded** by [event-loop-libraries](event-loop-libraries.md).
- [Code layout](code-layout.md). **Superseded** by [event-loop-libraries](event-loop-libraries.md).

## Client libraries and HTTP

Design decisions:

- [Client interfaces](client-interfaces.md)
- [Where a client's connection runs](client-runtime.md)
- [Failover between edge routers](edge-failover.md). **Partly superseded** by [device-failover](device-failover.md).
- [When a device leaves its edge router](device-failover.md)
- [Devices whose connections die silently](roaming-devices.md)
- [The C and Java libraries](c-and-java-bindings.md)
- [The TypeScript library](typescript-library.md)
- [The HTTP front end](http-front-end.md)
- [Large HTTP uploads on a one-thread router](http-uploads.md)
- [HTTP/2, blob bodies and the operator's certificate](http2.md)

Bug records:

- [The client discarded a result that it had fully received](client-discarded-download.md)
- [A call failed at two hung edge routers, or on a dead sole connection](hung-edges-and-dead-connections.md)
- [`close()` did not wait](python-close.md)
- [The portable wheel crashed a process that exited during a daemon thread's call](wheel-crashes-at-exit.md)
- [An HTTP client that shut down its sending side got no reply](half-closed-http-client.md)
- [Repeated `Nearfield-Input` headers got status 431](repeated-input-headers.md)
- [Idle WebSocket connections kept their largest message's memory](websocket-idle-memory.md)
- [Unread Pong frames grew an edge router without a bound](websocket-pong-memory.md)
- [A device with one edge router aborted a working connection](sole-connection-aborted.md). **Superseded** by [roaming-devices](roaming-devices.md).
- [A Rust call hangs under another executor inside tokio](call-hangs-in-tokio-task.md)

Measurements and reviews:

- [First use of the device libraries](first-use-of-the-device-libraries.md)

## Scheduling

Design decisions:

- [Deadlines and fair shares on a compute node](fair-scheduling.md)
- [Work stealing at high utilization](work-stealing.md)
- [Workers that follow demand](workers-follow-demand.md)
- [The order of reruns after a crash](rerun-order.md)
- [Moving queued jobs to idle workers](late-binding.md). **Partly superseded** by [work-stealing](work-stealing.md) and [lookup-and-cancel](lookup-and-cancel.md).
- [Slots, queues and progress on a compute node](slots-and-queues.md). **Superseded** by [fair-scheduling](fair-scheduling.md).

Bug records:

- [A compute node's drain turned admitted calls into `busy`](drain-refused-queued-calls.md)
- [A drain refused admitted calls from another zone](drain-refused-calls-from-another-zone.md)
- [A queued call got no notice of a stalled run](late-notice-for-queued-call.md)
- [Large valid parameters got `progress-timeout`](parsing-reports-no-progress.md)
- [A request that crashes its node slowly exhausts its neighbours](slow-crash-exhausts-neighbours.md)
- [A saved result was reported as queued, running or busy](saved-result-reported-as-pending.md)
- [Accepted jobs starved after their node stopped](submitted-job-starved.md)
- [A backlog in 1,000 functions stalled a node until its lease ended](scheduler-stalls-node.md)

## Jobs and cancellation

Design decisions:

- [A job is a record of its shard](job-register.md). **Partly superseded** by [cancel-locks-the-register](cancel-locks-the-register.md) and [replica-retains-job-outcome](replica-retains-job-outcome.md).
- [A cancel locks the job's register](cancel-locks-the-register.md)
- [A replica retains the outcome of a pending job](replica-retains-job-outcome.md). **Partly superseded** by [two-replicas-retain-the-outcome](two-replicas-retain-the-outcome.md).
- [Two replicas retain the outcome of a pending job](two-replicas-retain-the-outcome.md)
- [Lookups and cancellations through the replicas](lookup-and-cancel.md). **Partly superseded** by [job-register](job-register.md).
- [Submitted jobs](submitted-jobs.md). **Superseded** by [job-register](job-register.md).

Bug records:

- [A cancel failed during a drain](cancel-during-drain.md)
- [A waiter restarted cancelled work](cancel-during-failover.md)
- [A cancel without a version left another version's job](cancel-ended-one-version.md)
- [`cancel` got `not-found` for a queued job](cancel-misled-by-stale-error.md)
- [A device whose link was queued could not cancel](cancel-on-a-queued-link.md)
- [With a round trip above 1.5 s, every cancel reported failure](cancel-with-long-round-trip.md)
- [A cancel that had already failed killed a later job](failed-cancel-takes-effect-later.md)
- [A fence arrived ahead of its cutoff](fence-ahead-of-the-commit.md)
- [Fences are restored at a start](fences-after-a-restart.md)
- [Two more runs after a cancel](runs-after-a-cancel.md)
- [`cancel` said "the request has finished" for a queued job](former-replica-outcome.md)
- [An HTTP call from before a cancel ran the work again](http-call-start-time.md)
- [A cancel's timeout was extended on a fast link](late-cancel-failure-on-fast-link.md)
- [`lookup` and `cancel` did not find a job whose holders were down](not-found-for-job-on-missing-disks.md)
- [A repeated `submit` lost its higher priority](repeated-submit-lost-priority.md)
- [A call restarted cancelled work, and then got `cancelled`](restarting-call-cancelled.md)
- [A run started between a cancel's rounds](run-between-cancel-rounds.md)
- [One device cancelled another's detached call](second-detached-caller.md)
- [A call restarted cancelled work and then got `cancelled`](simultaneous-call-and-failover.md). Its test now passes.
- [A node with an outdated map ended accepted jobs](stale-map-ends-accepted-job.md)
- [A delayed confirmation restarted cancelled work](unrequested-confirmation.md)
- [A submitted job cannot be cancelled beside a silent replica](cancel-beside-a-silent-replica.md). **Superseded** by [job-register](job-register.md).
- [A cancel ends another device's merged call during an upgrade](cancel-of-merged-call-in-upgrade.md). **Superseded** by [one-release-per-cluster](one-release-per-cluster.md).
- [A cancel succeeded although the result was saved](cancel-of-saved-work-in-upgrade.md). **Superseded** by [one-release-per-cluster](one-release-per-cluster.md).
- [Cancelled jobs ran when a drained node returned](cancelled-job-returns.md). **Superseded** by [job-register](job-register.md).
- [A returning node ran finished jobs again](finished-job-ran-again.md). **Superseded** by [job-register](job-register.md).
- [A backlog of jobs stopped a rolling upgrade](job-backlog-during-upgrade.md). **Superseded** by [one-release-per-cluster](one-release-per-cluster.md).
- [Jobs stayed queued beside a full disk](jobs-beside-a-stalled-disk.md). **Superseded** by [job-register](job-register.md).
- [A job accepted after `reset` was ended by the old error](late-outcome-ended-submission.md). **Superseded** by [job-register](job-register.md).
- [An earlier cancel dropped the last copy of a later job](old-cancel-dropped-later-job.md). **Superseded** by [job-register](job-register.md).
- [Removing healthy nodes lost accepted jobs](removal-drops-jobs.md). **Superseded** by [job-register](job-register.md).
- [A job ran after a repeated cancel had got `not-found`](repeated-cancel-not-durable.md). **Superseded** by [job-register](job-register.md).
- [Replacing disks one at a time lost accepted jobs](replaced-disks-lose-jobs.md). **Superseded** by [job-register](job-register.md).
- [An old outcome ended a job that was submitted again](resubmitted-job-ended.md). **Superseded** by [job-register](job-register.md).
- [A shard reopened with one copy of a job](shard-reopened-with-one-copy.md). **Superseded** by [job-register](job-register.md).
- [Shards moved before their jobs](shards-moved-before-jobs.md). **Superseded** by [job-register](job-register.md).
- [A returning node ran a submission that no peer had seen](unaccepted-copy-ran.md). **Superseded** by [job-register](job-register.md).
- [A second submitter was accepted before any disk recorded it](unsynced-second-submitter.md). **Superseded** by [job-register](job-register.md).
- [A job crashed for ever because its attempts expired](attempts-expire-beside-a-job.md)
- [A job ran after its cancel had found it finished](cancel-answered-before-the-save.md)
- [A cancel of unknown work failed beside one lost node](cancel-of-unknown-work.md)
- [A cancel without a version stopped at a shared one](cancel-stopped-at-a-shared-version.md)
- [A cancel failed if its worker or a disk took 2 s](cancel-timed-out-without-a-fault.md)
- [An earlier call restarted cancelled work](earlier-call-restarted-cancelled-work.md)
- [Jobs ran after `retire --force`](force-retired-jobs-ran.md)
- [A finished job ran again after `delete`](job-stored-after-its-outcome.md)
- [Queued calls were `not-found`](queued-calls-not-found.md)
- [Of two concurrent cancels, one did not stop its earlier call](concurrent-cancels-lost-a-cutoff.md)
- [A detached call never ran after a cancel of unknown work](later-detached-call-dropped.md)
- [A lookup said `running` for a rerun that had not started](moved-rerun-reported-as-running.md)
- [A waiting call outlasted its attempts](attempts-expire-beside-a-call.md)

## Workers and their failures

Design decisions:

- [How functions run](function-processes.md)
- [Workers that die, stop or keep failing](worker-health.md)
- [Errors expire](errors-expire.md)
- [Faults that a node cannot tell from a function's error](indistinguishable-faults.md). **Partly superseded** by [errors-expire](errors-expire.md).
- [The path to a worker, and batches](worker-batches.md). **Partly superseded** by [batch-isolation](batch-isolation.md) and [paced-batches](paced-batches.md).
- [A result never depends on its batch mates](batch-isolation.md)
- [Pacing the starts of batches](paced-batches.md)
- [Giving a worker its next request early](next-request.md). **Partly superseded** by [worker-shared-memory](worker-shared-memory.md).
- [Blobs reach workers through shared memory](worker-shared-memory.md)
- [Handlers that wait: many requests in one worker](multiplexed-workers.md)
- [Checkpoints: copies in the replicas' memory](checkpoints.md)
- [CPU priority and memory limits without cgroups](function-resources.md)
- [Dividing a node's GPUs](gpus.md)
- [Letting a worker clean up](worker-cleanup.md)

Bug records:

- [A batch of large valid requests got `progress-timeout`](batch-conversion-no-progress.md)
- [Batch results that were views of a reused buffer](batch-result-views.md)
- [A corrupt worker fails requests before it is replaced](corrupt-worker.md)
- [A database's outage became a Python worker's saved error](database-outage-saved.md)
- [A worker without descriptors was never replaced](descriptor-leak.md)
- [A forked child's progress line inside a result](forked-progress.md)
- [A function's signals, limits and progress reports](function-signals-and-limits.md)
- [A `TransientError` raised from a `BrokenExecutor` became `attempts-exhausted`](handled-broken-executor.md)
- [A full disk became a Python worker's saved error](host-fault-saved.md)
- [One hung member of a batch gives the others `progress-timeout`](hung-batch-member.md)
- [A program's start on a hung disk never ended](hung-program-start.md)
- [A program's start stayed pending while the binary's disk hung](hung-reaper-start.md)
- [A worker with a broken process pool was never replaced](local-faults-between-results.md)
- [A PostgreSQL outage was still saved as a function's error](psycopg-outage-saved.md)
- [A terminated reaper became the function's saved error](terminated-program-saved.md)
- [A program's truncated output was saved](truncated-program-output.md)
- [A Python worker's decoding of large parameters got `progress-timeout`](worker-decoding-progress.md)
- [A job that blocked its own event loop reran for ever](blocking-job-reran-for-ever.md)
- [A checkpoint returned with other keys and types](checkpoint-changed-types.md)
- [A refused connection ended a job](combined-connection-errors.md)
- [A function's daemon outlived its killed reaper](daemon-outlived-its-reaper.md)
- [A file's name disabled `memory_bytes`](file-name-disabled-memory-limit.md)
- [A kept array read later requests' images](kept-array-overwritten.md)
- [A job that broke a kept process pool failed other requests](kept-broken-pool.md)
- [A `long` function starved, and got a saved timeout](long-function-starved.md)
- [On uvloop, a result held another request's bytes](partial-worker-message.md)
- [One request kept a compute node from ever starting again](read-only-scratch-directory.md)
- [A last attempt ran in a process with other requests' memory](rerun-inherited-memory.md)
- [A result lost its labels and units](result-lost-labels.md)
- [Requests behind a blocked event loop got a saved timeout](timeout-behind-blocked-loop.md)
- [A failed handler's thread overlapped its rerun](unfinished-work-after-an-error.md)
- [A unit test got other parameters than the cluster](unit-test-parameters.md)
- [`memory_bytes` counted a subprocess's parent twice](vfork-doubled-memory.md)
- [Retried jobs kept idle workers restarting](idle-workers-replaced.md)
- [A task of another event loop, or a greenlet, overlapped the rerun](coroutines-overlapped-rerun.md)
- [A request's dropped views accumulated](blob-views-accumulated.md)

## Sandbox

Design decisions:

- [Keeping functions from the node's keys and store](function-sandbox.md)
- [Secrets: copies in a directory that one sandbox exposes](secrets.md)
- [Replacing configuration under running functions](replaced-configuration.md)

Bug records:

- [A function could erase disks through the control socket](function-erases-disks.md)
- [A function could signal its node](function-signals-node.md)
- [A function could evade the check of `chmod` under Landlock](landlock-chmod-evasion.md)
- [A signal failed a function's `chmod` under Landlock](landlock-chmod-interrupted.md)
- [Under Landlock, `chmod` failed beyond `PATH_MAX` and missed its target through a link](landlock-chmod-path-resolution.md)
- [`chmod /dev/stdout` changed nothing under Landlock](landlock-chmod-standard-streams.md)
- [An ACL changed the mode of deployed code under Landlock](landlock-mode-change.md)
- [A function's `LD_PRELOAD` ran outside the sandbox](preload-outside-sandbox.md)
- [Replaced paths lost the sandbox's protection](sandbox-after-replacement.md)
- [The sandbox on a host that changes](sandbox-host-changes.md)
- [A function renamed the cluster's directory and read its keys](sandbox-renamed-ancestor.md)
- [One function could change another's Python code](shared-python-user-base.md)
- [Protecting the Python user base denied unrelated writes](user-base-denies-writes.md)
- [A user base in the temporary directory stayed writable](user-base-in-temporary-directory.md)
- [A function could read replaced credentials](credentials-among-other-files.md)
- [A script imported the host's packages](host-packages-in-the-sandbox.md)
- [Landlock lost replaced files](outdated-landlock-rules.md)
- [A version ran its originals](pinned-files-in-the-sandbox.md)
- [`load_dotenv()` read the project's `.env`](search-above-the-copy.md)
- [A function can administer a local cluster](function-administers-local-cluster.md)
- [Landlock denied unedited originals](unedited-originals-under-landlock.md)
- [The mounts on originals covered too much and too little](regressions-of-covered-originals.md)

## Calls between functions

Design decisions:

- [Calls from functions](calls-from-functions.md)

Bug records:

- [Calls of earlier runs slowed a parent's worker down](abandoned-calls-slow-worker.md)
- [A call's timeout became its parent's saved error](call-timeout-saved.md)
- [Calls between functions used only retired edge routers](calls-use-retired-edge-routers.md)
- [A draining edge router failed nested calls](draining-edge-fails-nested-calls.md)
- [A parent with concurrent calls never had its callee's error saved](fan-out-error-never-saved.md)
- [After a change of the cluster file, the gateway probed the wrong edge router](gateway-probes-wrong-edge.md)
- [Nested calls deadlocked when a device had made the same call](merged-child-deadlock.md)
- [One function's idle connections blocked its node's HTTP calls](nested-call-connection-limit.md)
- [The gateway lost failures, and counted dead calls as progress](nested-call-records.md)
- [Nested calls waited for another zone's queued upload](nested-calls-behind-a-queued-puller.md)
- [A function's older HTTP call failed instead of leaving a silent edge router](old-http-call-fails-at-silent-edge.md)
- [Open listeners broke nested NDN calls](open-listener-breaks-nested-calls.md)
- [Some parents' own errors were never saved](parent-error-never-saved.md)
- [A pause became a parent's saved error](paused-parent-error-saved.md)
- [A recursive call waits until its deadline for a slot that its parents hold (open)](recursion-beyond-concurrency.md)
- [A refused offer of a blob kept a parent's error from being saved](refused-offer-blocks-parent-error.md)
- [A submitted child lost its rank when it restarted](restarted-child-job.md)
- [A short pause of an edge router failed a function's pending HTTP calls](second-edge-refusal-ends-http-call.md)
- [A silent edge router hung nested HTTP calls](silent-edge-blocks-http-calls.md)
- [A parent got an earlier run's reply](stale-callee-result.md)
- [With two compute nodes, a stop waited for a parent that waited for the stopping node](stop-waits-for-a-parent.md)
- [A timeout before the gateway's accept became a saved error](unaccepted-call-error-saved.md)
- [A call that was never sent became its parent's saved error](unsent-call-error-saved.md)
- [A submitted parent reran without a limit](parent-reran-for-ever.md)
- [A stock NDN client took an earlier run's reply](stock-client-takes-earlier-reply.md)

## Packages and requirements

Design decisions:

- [What a function version is](function-catalog.md). **Partly superseded** by [function-copies](function-copies.md).
- [Running every function from a copy](function-copies.md)
- [Getting a package to every node](package-relay.md)
- [Refusing scripts outside `directory`, for good](external-scripts-refused-again.md)
- [Pinning and installing Python requirements](python-requirements.md)
- [A pinned wheel wins over the host's packages, and not over the standard library](requirements-before-host-packages.md). **Partly superseded** by [requirements-virtual-environment](requirements-virtual-environment.md).
- [A virtual environment finds the requirements without `PYTHONPATH`](requirements-virtual-environment.md)
- [The startup module runs before a wrapper's `sitecustomize`](startup-module-runs-first.md)

Bug records:

- [A compressed model slowed every start](archive-search-slows-start.md)
- [Keys inside archives were deployed](archived-keys.md)
- [The search for keys missed some Zstandard and zip files](key-scan-misses-archives.md)
- [A script outside `directory` escaped pinning through `cd` or a variable](indirect-external-script.md)
- [An edit to a script outside `directory` changed a version's results](script-outside-directory.md)
- [Damaged requirements after a failed sync](failed-installation-sync.md)
- [A package of zeros after a failed sync](failed-package-sync.md)
- [`python3 -I` ignored the requirements](ignored-requirements.md). **Partly superseded** by [requirements-virtual-environment](requirements-virtual-environment.md).
- [An executable behind a link was not pinned](linked-executable.md)
- [A new version ran the old wheel](rebuilt-wheel.md)
- [Removal released the only copies of a package](removal-loses-package.md)
- [A doubled slash made a retired version lose its directory](retired-directory-spelling.md)
- [A retired version read another version's files after a rollback](retired-version-directory.md)
- [A retired version of 0.5.0 returned with other code](retired-version-relocation.md)
- [A version ran its original script](unpinned-command-script.md)
- [Some deployed versions could not change their settings after an upgrade](upgrade-blocks-settings-change.md)
- [An upgrade changed what a version computes](upgrade-changes-pinned-version.md)
- [An upgraded node was not ready with a function that 0.5.0 had installed](upgrade-stalls-on-external-script.md)
- [Versions that 0.5.0 deployed or retired read unpinned files](versions-of-0.5.0-read-originals.md)
- [A later build tag kept new nodes from becoming ready](wheel-build-tag.md)
- [The copy of an outside script gave other results than the script](external-copy-lacks-files.md). **Superseded** by [external-scripts-refused-again](external-scripts-refused-again.md).
- [The copy of an external script lacked a module with a computed name](external-script-computed-import.md). **Superseded** by [external-scripts-refused-again](external-scripts-refused-again.md).
- [Self-contained external scripts were refused](external-script-false-refusals.md). **Superseded** by [external-scripts-refused-again](external-scripts-refused-again.md).
- [Functions files that worked in 0.5.0 were refused](external-script-refused.md). **Superseded** by [external-scripts-refused-again](external-scripts-refused-again.md).
- [An exact requirement loses its extras](extras-are-dropped.md)
- [A range with a hash installs a later release](hashed-range-is-not-pinned.md)
- [A function runs another function's wheel](installation-of-another-function.md)
- [A lock file selects a release without a wheel for the nodes](lock-ignores-wheel-tags.md)
- [An edit of nested constraints has no effect](nested-constraints-are-ignored.md)
- [Files were missing from a version unnoticed](omitted-files.md)
- [A log file changes a version's digest, and loses its results and jobs](published-digest-changes.md)
- [A token in a declaration is stored on every node](token-in-declaration.md)
- [A wheel replaces a function's own module](wheel-replaces-pinned-module.md)

## Deployment and activation

Design decisions:

- [The leading controller carries out deployments and activations](rollouts-in-the-controller.md)
- [Who confirms a router's versions](who-confirms-versions.md)
- [Which versions keep their workers](warm-versions.md)

Bug records:

- [A node that a deployment added served before the confirmation](added-node-serves-unconfirmed.md)
- [A zone that was cut off stopped serving once a router restarted](cut-off-zone-router-restart.md). **Partly superseded** by [who-confirms-versions](who-confirms-versions.md).
- [A deployment that changed `nodes` dropped queued work](move-drops-queued-work.md)
- [A node that a version had left kept serving it with the old settings](moved-version-keeps-old-settings.md)
- [A restarted router served the old version after `activate` had succeeded](old-version-after-activation.md)
- [Removing a function failed while a node was paused](removal-beside-a-paused-node.md)
- [Retiring a version ended its accepted jobs](retire-ends-jobs.md)
- [Retiring a callee failed the parents that were bound to it](retire-fails-callers.md)
- [`retire` missed jobs whose holders were down](retire-with-missing-disks.md)
- [A rollback after `retire` refused jobs for a minute](retirement-lease-after-rollback.md)
- [Commands wrote back the versions that they had read](stale-function-writes.md)
- [Untested settings stopped the active version](unconfirmed-settings.md)
- [Unconfirmed settings served requests, and blocked a rollback](unconfirmed-settings-serve.md)
- [`up` did not activate edited code after a deployment](up-ignores-edit-after-deployment.md)
- [A restart of `up` replaced a deployed version without an edit](up-reactivates-retired-version.md)
- [A waiting `retire` missed a rollback, and failed its parents](waiting-retire-misses-rollback.md)
- [A `retire` that waited for callers undid a later canary](waiting-retire-undoes-canary.md)
- [`activate` failed while the leader ran an earlier release](activate-fails-during-upgrade.md). **Superseded** by [one-release-per-cluster](one-release-per-cluster.md).
- [Deployments and rollbacks failed while one host was off](activation-beside-a-silent-host.md). **Superseded** by [who-confirms-versions](who-confirms-versions.md).
- [An earlier activation won after a change of leader, and a share of 0 superseded others](activation-order-after-leader-change.md). **Superseded** by [rollouts-in-the-controller](rollouts-in-the-controller.md).
- [An activation that waited for workers undid a later one](earlier-activation-wins.md). **Superseded** by [rollouts-in-the-controller](rollouts-in-the-controller.md).
- [An added node misjudged whether a confirmed node served the version](move-from-earlier-release.md). **Superseded** by [one-release-per-cluster](one-release-per-cluster.md).
- [A deployment published the settings of an overlapping one that failed](overlapping-deployment-settings.md). **Superseded** by [rollouts-in-the-controller](rollouts-in-the-controller.md).
- [`deploy --activate` activated a parent before its new callee](parent-activated-before-callee.md). **Superseded** by [rollouts-in-the-controller](rollouts-in-the-controller.md).
- [A stopped deployment resumed from copies of the disks](stopped-rollout-resumes.md)

## Claims, replication and repair

Design decisions:

- [Claims](claims.md). **Partly superseded** by [committed-results](committed-results.md).
- [Synced grants, committed results and slow replicas](committed-results.md)
- [Asking a quorum first](hedged-quorums.md)
- [Attempts that the survivor does not know](unknown-attempts.md). **Partly superseded** by [committed-results](committed-results.md) and [stale-disks](stale-disks.md).
- [Recovering without a disk when another may be stale](stale-disks.md)
- [Bounding recovery instead of extending it](bounding-recovery.md)
- [Shard reconfiguration: the replicas' side](shard-reconfiguration.md)
- [The time to recover from two lost replicas](two-replica-recovery.md)
- [Repair at the speed of files](bulk-repair.md)
- [A restarted node's catch-up saturated the event loops](catch-up-saturates-the-event-loop.md)

Bug records:

- [Saved results were unavailable while two restarted disks were too full to rejoin](committed-results-without-a-quorum.md)
- [A node that joined beside a full disk received no shard](full-disk-blocks-rebalancing.md)
- [One full disk kept restarted replicas out](full-disk-blocks-reconfiguration.md)
- [Stops with SIGTERM used attempts, and left an executor without a quorum](graceful-stops-use-attempts.md)
- [A node with a hung disk stayed ready](hung-disk.md)
- [A replica whose disk hung buffered every new result](hung-disk-memory-growth.md)
- [Observers with empty disks denied a gap](observers-with-empty-disks.md)
- [Giving up one missing disk gave up the other](one-accepted-disk.md)
- [One full disk refused identical concurrent calls](one-full-disk-refused-claims.md)
- [Two empty disks counted as returned](two-empty-disks.md)
- [A copyset waited for ever for a voter that had its disk](voter-with-a-missing-disk.md)
- [Six nodes still observe a whole zone in a cluster that has grown zone by zone](observers-of-grown-clusters.md). **Superseded** by [two-rooms](two-rooms.md).
- [Neither `delete` nor `retention` cleared the attempts of node crashes](node-crashes-outlive-deletion.md)
- [One worker crash exhausted a request while disks were missing](one-crash-exhausts-attempts.md)
- [An old copy counted as a missing disk whose generation was unknown](old-copy-of-a-missing-disk.md)
- [Two claims on slow disks withdrew in step](claims-withdrew-in-step.md)

Measurements and reviews:

- [A review of recovery, catch-up, leases and deletion](review-of-recovery.md)

## Membership and controllers

Design decisions:

- [Leases and fencing](leases-and-fencing.md). **Partly superseded** by [witness-groups](witness-groups.md) and [runs-end-and-nodes-stay](runs-end-and-nodes-stay.md).
- [Lease expiry spread through healthy nodes](witness-groups.md)
- [A cut-off zone lost its saved results](runs-end-and-nodes-stay.md)
- [Placement and reconfiguration](placement-and-reconfiguration.md)
- [Narrow against wide copysets](copyset-width.md)
- [Failures during planned operations](planned-operations.md)
- [The controllers' log](controller-log.md)
- [Replacing a controller](controller-replacement.md)
- [The map's lineage, and its recovery](map-lineage.md). **Partly superseded** by [refusing-forks](refusing-forks.md).
- [Forks are refused, and a restored deletion ends at a map version](refusing-forks.md)

Bug records:

- [`node accept-disk` exited 0 without an effect](accept-disk-before-registration.md)
- [One old controller disk undid `bootstrap --recover`](controller-disk-before-recovery.md)
- [Nodes that were given up return with stale controllers](forced-removal-in-lost-versions.md)
- [A controller with a full disk was reported as ready](full-controller-disk-misreported.md)
- [A leader adopted a higher vote for itself and kept leading](leader-adopts-higher-vote-for-itself.md)
- [`node drain` and `node remove` panicked when the controllers went back](node-commands-panic-on-older-map.md)
- [A large map or Raft log kept nodes from restarting](oversized-controller-state.md)
- [A node refused its own disk after `bootstrap --recover`](recovered-identifier-conflict.md)
- [`node remove` waited for a hung disk without naming it](removal-beside-a-hung-disk.md)
- [Removal waited without a reason while another member was down](removal-waits-without-reason.md)
- [A replaced controller could displace its replacement](replaced-controller-returns.md)
- [The leader merged forks that needed a recovery](merge-misses-fork-changes.md). **Superseded** by [refusing-forks](refusing-forks.md).
- [A node that returned after `bootstrap --recover --offline` stopped the controllers](offline-node-stops-controllers.md). **Superseded** by [refusing-forks](refusing-forks.md).
- [A stop of the whole cluster killed running jobs](cluster-stop-kills-jobs.md)
- [`bootstrap --recover` succeeded without recovering](recovery-succeeds-too-early.md)
- [A controller or a command of 0.7.0 dropped fields of the map](old-binary-drops-map-fields.md)

## Sites and rooms

Design decisions:

- [Routing between sites](routing-between-sites.md)
- [The operator's commands loop over independent sites](operating-several-sites.md)
- [Two rooms, and a zone with one more host](two-rooms.md)

Bug records:

- [Lookups and cancels missed a job in the function's home](cancel-missed-a-job-in-the-home.md)
- [Commands took a silent or unasked site for one without the function](commands-missed-a-site.md)
- [A cut-off room answers `not-found` for saved results](cut-off-room-denies-results.md)
- [Two deployments gave one version different code](one-version-two-codes.md)
- [Renaming a site stranded its jobs and stopped the functions of its home](renaming-a-site.md)
- [Requests left a site that had forbidden it](requests-left-their-site.md)
- [A site's last function was served after its retirement](last-function-returned.md)
- [A site without functions refused calls to a home](lease-without-functions.md)
- [A cancel ended a job of another site](cancel-ended-another-sites-job.md)
- [A restarted edge router denied a job in a silent home](restarted-edge-denied-a-job.md)
- [Retiring an edge router stopped the devices that list it first](retired-edge-stopped-its-devices.md)

Measurements and reviews:

- [Auditing two sites and two rooms](partition-audit.md)
- [The full port and two rooms on separate machines (0.7.0)](port-and-rooms.md)
- [The target's load for one hour (0.7.0)](one-hour.md)

## Storage

Design decisions:

- [Results in immutable files](result-files.md)
- [The storage engine and its log](storage-engine.md). **Partly superseded** by [store-threads](store-threads.md) and [result-files](result-files.md).
- [Keeping the event loop off the disk, on a supported API](store-threads.md)
- [Syncing at once or batching adaptively](group-commit.md)
- [What a sync costs, and five ways that did not lower it enough](sync-cost.md)
- [The disk space of a result, and getting it back](result-size.md). **Partly superseded** by [result-files](result-files.md).
- [Failed syncs, and what to keep of a corrupt store](failed-syncs-and-salvage.md)
- [Cheaper writes and lookups, and background work that yields](outcome-index.md). **Superseded** by [store-threads](store-threads.md).

Bug records:

- [A node could not start on a full btrfs disk](full-copy-on-write-disk.md)
- [Restarts on full disks stopped saved results](restart-on-full-disks.md)
- [A new dictionary took the id of a lost one](reused-dictionary-id.md)
- [Salvage took bytes inside a damaged value for a record](salvage-accepts-embedded-records.md)
- [Salvaging a store dropped all of its jobs](salvage-drops-jobs.md)
- [A salvage undid a removal](salvage-during-removal.md)
- [Salvage lost large results whose last segment was short](salvage-loses-short-segments.md)
- [A salvaged store without outcomes registered as empty](salvage-without-outcomes.md)
- [A compute node with credentials could not restart on a full disk](secure-node-on-full-disk.md)
- [A damaged copy of a dictionary was never repaired](unrepaired-dictionary-copy.md)
- [One damaged byte in a table aborted a node for ever](damaged-table-crash-loop.md)
- [A misdirected write in a result file lost results](misplaced-result-records.md)
- [A value file with another's contents gave a device another request's bytes](misplaced-tree-blocks.md)
- [The scrub read the page cache instead of the disk](scrub-read-page-cache.md)

Measurements and reviews:

- [What grows with a store](large-stores.md). **Superseded** by [result-files](result-files.md) and [bulk-repair](bulk-repair.md).

## Retention, deletion and reset

Design decisions:

- [Ages come from a committed counter](age-counter.md)
- [Retention: failed deployments, caches, and functions without workers](retention-and-caches.md)
- [A disk records that it has outcomes of a newer map](outcomes-of-a-newer-map.md)

Bug records:

- [`delete` counted 0 outcomes that a shard without a quorum was serving](delete-count-without-a-quorum.md)
- [The 1,001st deletion was refused](deletion-limit.md)
- [One of two voters continued without results that it had expired early](early-expiry-with-two-voters.md)
- [A call after a successful `reset` got the cleared error](error-after-reset.md)
- [A longer retention still revived some expired outcomes](expiry-cutoff.md)
- [An interrupted `delete` left the deleted results in the routers' caches](interrupted-delete-stays-cached.md)
- [A longer retention revived superseded results](longer-retention-revives-results.md). **Partly superseded** by [expiry-cutoff](expiry-cutoff.md).
- [`delete` and `reset` exited 0 for a misspelled name](misspelled-deletion-target.md)
- [A replica vouched for results that it had expired early](refetching-expired-results.md)
- [`reset --all` missed a request that had crashed two nodes](reset-all-misses-node-crashes.md)
- [An error that `reset` had cleared was served again](reset-error-returns.md). **Partly superseded** by [superseded-failure-returns](superseded-failure-returns.md).
- [`reset --all` failed because of a removed node](reset-fails-for-removed-node.md)
- [`reset` succeeded without its effect](reset-false-success.md)
- [`reset --all` exited 0 while shards waited for their disks](reset-with-absent-disks.md)
- [A longer `retention` was held back with a shorter `error_retention`](retention-keys-decided-together.md)
- [A zone router outside the cluster file served deleted results](retired-host-serves-deleted.md)
- [A result that release 0.5.0 had expired returned after the upgrade](revived-by-old-leader.md)
- [A failure returned after the result that had replaced it expired](superseded-failure-returns.md)
- [An unconfirmed `delete` also covers later results of the nodes that it missed](unconfirmed-deletion.md)
- [An exhaustion after a `reset` never expired](undated-exhaustion.md)
- [An edge router without links made `delete` and `restore` fail](unlinked-edge-blocks-commands.md)
- [One wrong wall clock ended results early](cluster-time.md). **Superseded** by [age-counter](age-counter.md).
- [Commands acted on one slow clock](commands-and-cluster-time.md). **Superseded** by [age-counter](age-counter.md).
- [With two compute hosts, one wrong clock dated results](controller-clocks.md). **Superseded** by [age-counter](age-counter.md).
- [`delete --older-than` counted before the time mark](delete-count-before-time-mark.md). **Superseded** by [age-counter](age-counter.md).
- [On two hosts, one wrong clock misdated results](holdover-time.md). **Superseded** by [age-counter](age-counter.md).
- [A clock that was slow only after a reboot hid earlier results from deletions](later-slow-clock.md). **Superseded** by [age-counter](age-counter.md).
- [The operator's clock decided what `delete` and `reset` selected](operator-clock.md). **Superseded** by [age-counter](age-counter.md).
- [Dates that no majority of clocks confirmed were final](provisional-dates.md). **Superseded** by [age-counter](age-counter.md).
- [With a slow clock, `delete --older-than` deleted nothing and exited 0](slow-clock-deletion.md). **Superseded** by [age-counter](age-counter.md).
- [A time mark had one lag for all clocks](time-mark-lags.md). **Superseded** by [age-counter](age-counter.md).
- [A new cluster ignored its controllers' clocks](unpublished-controller-clocks.md). **Superseded** by [age-counter](age-counter.md).
- [An edit's shorter retention deletes the results of earlier code](edit-shortens-earlier-retention.md)

## Backup and old disks

Design decisions:

- [Backup and restore](backup.md)

Bug records:

- [A repeated `restore` undid a rollback](repeated-restore.md)
- [`restore` left superseded installed code active](restore-activates-installed-code.md)
- [Disk copies from before two controllers were renamed could not be restored](restore-after-controller-renames.md)
- [`restore` could not return the keys of a running cluster after `init`](restore-after-init-fails.md)
- [`restore` undid a rollback after `bootstrap --recover`](restore-after-recovery.md)
- [`restore` and `nearfield up` ended accepted jobs](restore-and-up-end-jobs.md)
- [`restore` failed at the limit for deletions](restore-at-deletion-limit.md)
- [A restore made a version read other files](restore-changes-relocation.md)
- [`restore --offline` waited for a zone router that was off](restore-ignores-offline-nodes.md)
- [`restore` failed for an installed version whose script 0.5.0 left unpinned](restore-of-unpinned-installed-version.md)
- [`restore` left a removed function serving a superseded version](restore-revives-removed-function.md)
- [`restore` put back a revoked `admin.pem`](restore-revoked-admin.md)
- [`restore` without the log could not replace a revoked `admin.pem`](restore-revoked-admin-without-log.md)
- [`restore` waited 10 s for each version](restore-waits-for-each-version.md)
- [`restore` failed while the node that had started last was paused](restore-with-paused-node-fails.md)
- [A cancelled job runs from restored disks (open for cancels after the last backup)](restored-cancelled-job.md)
- [A router's cache served a version that the disks had lost](router-cache-outlives-disks.md)
- [A router that survived a fork spread its code](router-survives-fork.md)
- [A full disk tore a line of the restore log](torn-restore-log.md)
- [An interrupted `delete` was not restored](unlogged-deletion.md)
- [Deleted results returned after `restore --offline`](deleted-results-after-offline-restore.md). **Superseded** by [refusing-forks](refusing-forks.md).
- [A node that was off during a restore brought back other code's results, or its whole map](fork-returns-other-code.md). **Superseded** by [qualified-versions](qualified-versions.md).
- [`restore` took a repeated deletion for the first one](repeated-deletion-number.md). **Superseded** by [refusing-forks](refusing-forks.md).
- [`restore` erased results that were computed just after a `delete`](restore-erases-results-after-delete.md). **Superseded** by [refusing-forks](refusing-forks.md).
- [A running zone router refused a restored function](router-keeps-lost-epoch.md). **Superseded** by [router-survives-fork](router-survives-fork.md).
- [A node that was paused during a restore served other code's results](running-fork-serves-other-code.md). **Superseded** by [qualified-versions](qualified-versions.md).
- [A node whose map had a version only as staged brought back other code's results](staged-version-keeps-other-code.md). **Superseded** by [qualified-versions](qualified-versions.md).
- [A deletion missed results on copies of running nodes of 0.6.0](copies-of-running-old-nodes.md)
- [After a failed `delete`, `restore` erased later results](failed-delete-erases-later-results.md)
- [After going back to 0.6.0, its `backup` and `restore` failed](going-back-breaks-backup.md)
- [`backup` replaced a complete backup with an incomplete one](incomplete-backup.md)
- [An older backup undid the activations of a newer one](older-backup-undoes-rollback.md)
- [A backup lacked a cancellation that a later job had replaced](replaced-cancellation.md)
- [After 256 elections, `restore` erased later results](restore-after-256-terms.md)
- [`restore` put exposed keys back](restore-returns-exposed-keys.md)

## Credentials

Design decisions:

- [Device credentials and revocation](credentials.md)

Bug records:

- [A device that supplied the rest of a blob became its owner](blob-owned-by-last-supplier.md)
- [A device could run its functions on another's cached blob](blob-usable-by-digest.md)
- [Overlapping revocations lost each other's records](concurrent-revocations.md)
- [An edge router that is cut off from a revocation keeps serving the device](cut-off-edge-serves-revoked-device.md)
- [`credentials revoke` exited 0 for a misspelled name](misspelled-revocation.md)
- [A renewal exited 0 with certificates that were not valid yet](renewal-keeps-future-date.md)
- [`revoke --names-file` revoked only the first name](revocation-list-line-ends.md)
- [A node that was down during `revoke` served the revoked token when it started](revoked-token-at-restart.md)

## Installation and monitoring

Design decisions:

- [Status, the dashboard and deployment files](monitoring-and-deployment.md)
- [A log of every reply](request-log.md)
- [The edge routers' failure log](failure-log.md)

Bug records:

- [`init` left most controllers on one host](controller-majority-on-one-host.md)
- [A failed `init` left a retired host in the install loop](failed-init-leaves-retired-host.md)
- [`init` misread three kinds of CSV file](hosts-csv-drops-rows.md)
- [Adding a zone router dropped the default ones](init-drops-zone-routers.md)
- [A wrong hosts file renamed running nodes](init-typo-renames-nodes.md)
- [Retiring a host's only zone router gave it a compute node and an edge router](retired-router-host-gains-nodes.md)
- [`zone-router*0` dropped a host's other nodes](zero-count-drops-default-roles.md)
- [Wrong figures on the dashboard](dashboard-figures.md)
- [The dashboard's failures omitted jobs and unreachable edge routers](failures-without-an-edge.md)
- [The health line missed outages and reported a false one](outages-from-replies.md)
- [The dashboard was green during a hang, and red during a planned restart](dashboard-false-states.md)
- [Deleting `[stand_ins]` left an outage](removed-stand-ins.md)
- [Replies without a route did not count for their function](replies-without-a-route.md)
- [`requests --at` searched the day before](requests-at-future-time.md)
- [A cluster with one controller reported that it had no leader](single-controller-outage.md)
- [The install loop kills running jobs](install-loop-kills-jobs.md)
- [`status --wait` succeeded before the cluster could lose a disk or a room](status-wait-took-unknown-for-safe.md)

Measurements and reviews:

- [Running under systemd](systemd.md)

## Tests and tools

Design decisions:

- [The cluster simulator](simulator.md)
- [Making the simulator find protocol errors](simulated-interleavings.md)
- [CPU time and bandwidth in the simulator](simulated-load.md)
- [Local clusters and fault injection](local-cluster.md)
- [Load generator](load-generator.md)
- [The test loop](test-loop.md)
- [Crate layout](crate-layout.md)
- [Parts of `Executor` and `Engine`](executor-and-engine-parts.md)

Bug records:

- [The batch crash test repeated its set-up](batch-crash-test.md)
- [A browser test failed now and then while it selected text](dashboard-selection-race.md)
- [The simulator blames a notice for a retransmitted report](simulated-retransmission-delay.md)
- [Two tests raced in their set-up](test-setup-races.md)
- [The stand-ins' execution log grew without a limit](unbounded-execution-log.md)
- [Checks that accepted more in release 0.7.0 than in 0.6.0](checks-since-0.6.0.md)

Measurements and reviews:

- [The independent check](independent-check.md)
- [The audit lacked the operations that lost data](audit-of-operations.md)
- [Auditing stores, power losses, worker pools and device libraries](audit-of-stores.md)
- [What faults on real processes found](fault-tests.md)
- [An independent test of five rewritten mechanisms together](five-mechanisms-together.md)
- [Which known issues no system can fix](review-of-limits.md)
- [Weakened, flaky and missing checks](weakened-checks.md)

## Performance of the whole system

Measurements and reviews:

- [Where the time goes in the frame mix](where-the-time-goes.md)
- [Server CPU and highest rate against the peer](cost-against-the-peer.md)
- [What the fixes of wrong results cost on the image request](cost-of-removing-wrong-results.md)
- [What the fixes of 0.6.0 cost on the image request](cost-of-0.6.0.md)
- [Measuring the image request](image-request.md)
- [The full port, a dozen machines and a soak](full-port.md)
- [Measuring on separate machines](separate-machines.md)
- [Ten times the port](scale.md)
- [First-seen p99 on one host](one-host-latency.md)
- [Why compute nodes use more CPU after 120 s than after 20 s](cpu-over-time.md)
- [The baseline](baseline.md)
- [Release 0.7.0 against 0.6.0, the peer and the baseline](measurements-0.7.0.md)
- [Every figure measured on the way to release 0.5.0](measurements-0.5.0.md)
- [The image request's cost, profiled again](request-cost.md). **Superseded** by [cost-against-the-peer](cost-against-the-peer.md).
- [The figures of release 0.4.0](measurements-0.4.0.md). **Superseded** by [measurements-0.5.0](measurements-0.5.0.md).
- [Measurements of release 0.3.0](measurements-0.3.0.md). **Superseded** by [measurements-0.4.0](measurements-0.4.0.md).
