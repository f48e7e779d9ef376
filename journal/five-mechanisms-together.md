# An independent test of five rewritten mechanisms together

Release 0.7.0 rewrote five mechanisms, each by another author: errors that expire, one register for each job, the code's digest in
keys, refused forks with `restore`, and the age counter. Most earlier faults lay between two features. So an independent tester (a
model), who wrote none of the code, tried them together on real processes. This was one pass, before the fixes that followed it.

## Promises

| Mechanism | Checked |
|---|---|
| Results | A result has its request's inputs and its version's code. It keeps its bytes until a deletion or its retention. Runs never overlap, and none follows a saved outcome or two crashes. |
| Errors | One lasts for `error_retention` and no longer. Attempts, jobs' errors and errors of 0.6.0 stay until `reset` or `delete`. |
| Jobs | An accepted job gets an outcome. A cancelled or finished one does not run without a new request. `retire` loses none. |
| Digests | One label never answers with two codes. A redeployed version keeps its results, also across the upgrade. |
| Forks and `restore` | A forked node exits with 77. `restore` deletes what the original deletion did, and nothing later. The cluster recovers by the commands that `status` names. |
| Ages | Nothing expires early or returns, whatever the wall clocks do. |

## Method

Clusters of three to six compute nodes, three controllers and three zones ran in a private network namespace. Each worker logged
every run, and put a random token into its result or error, so every reply names its run. Clients recorded each call, submit, lookup
and cancel of shared identities, with inputs of up to 3 MB, nested calls, and retentions from 1 s to for ever. An operator meanwhile
ran `delete`, `reset`, deployments, canaries and retirements, and changed retentions. Wall clocks stepped by up to 400 days every few seconds.

Compute nodes and controllers were killed, paused, isolated, and restarted with old or empty disks, at times both at once. Other faults
were one-way partitions, a zone that was cut off, removals with and without `--force` followed by a rejoin, and a kill of every process.
Three records began under 0.6.0 and were upgraded under load. The last one used the earlier recorder, with the Python client, full
disks and routers' faults.

| Records | Requests | Runs | Faults |
|---|---|---|---|
| Mixed load, 6 records (two with a debug build) | 152,116 | 22,477 | 157 |
| A backlog of about 800 jobs with large inputs, 2 records | 11,431 | 22,367 | 21 |
| Jobs with a retention of 2 s while nodes are killed | 10,840 | 5,439 | 16 |
| The earlier recorder | 18,256 | 3,681 | 20 |
| All | 192,643 | 53,964 | 214 |

The checker detected each of eight corruptions that were put into a record. Directed scripts covered `restore` with 24 groups of
outcomes and jobs (copies and backups of both releases), 13 ways to keep or clear a job's error, forks, a late node with a higher
counter, and retirement beside submits.

## Findings

The records show no wrong, changed or lost result, no early expiry, no lost job, no run of a cancelled or finished job, no overlap and no
panic. The cluster recovered from every fault. The directed scripts found the first three of these.

| Finding | Counts | In 0.6.0 |
|---|---|---|
| **A label answers with other code if a router survives with a fork.** One compute node and one zone router are paused, all other disks go back, and the label is deployed with other code. When they resume, every edge router serves the lost code under that label, or `unknown-function`. The deployment fails, but names only that router's zone. `bootstrap --recover` ends it. The likely cause is that routers adopt the highest map epoch, which is the fork's. | 22 of 40 lookups and 22 of 40 calls. None if only the compute node survives. | Yes, and parents' results kept the lost code after the recovery |
| **A submit is refused if its run fails at once with a transient error.** The reply has the function's message, so the run probably answers before the register is stored. Nothing accepted is lost. | 51 of 100, and 10 after 6 s of retries | 5 and 0 |
| `restore` of a deletion that 0.6.0 logged also deletes results from between the nodes' start and `restore`. The internals say so, but the manual says "no result that was computed later". | 40 of 40 in the deleted versions | Not tried |
| A job whose callee is `attempts-exhausted` stays queued and reruns. | 29 runs of one job | Not tried |
| Jobs that `retire --force` should end run if the version is deployed again at once. | 30 of 30, and none after 8 s | The same |
| A lookup returns a job's error again after a later call's error has expired, or that call was cancelled. The manual allows it. | 5 identities | Errors did not expire |
| `delete` reports 0 outcomes when it removes only jobs' errors and exhausted attempts. | | Not tried |

## Alarms that were the checker's

- A deleted result alternated with `not-found` while `delete` still waited for a zone that was cut off.
- Two identities crashed three times. In each, a cancel overlapped the first crash, and a cancelled run uses no attempt.
- A job that was submitted again over 60 s after its error ran again, as a call would.
- The earlier checker takes errors for permanent. Each of its 157 reports was a rerun at least 60 s after an error.

## Not covered

Lost unsynced writes, credentials, installed functions, and nodes with new names. The host was heavily loaded, so an outcome counted
as outliving its retention only after 5 s plus any outage of the controllers. Only the last record checked deadlines and progress.
