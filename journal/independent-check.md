# The independent check

The product's checkers were written with its code, so they can share its mistakes. `audit/` was written from the requirements, the
README, docs/ and `--help`. docs/audit.md has the last run.

## Design

- **Own worker and own CBOR encoder.** The worker hashes the input that it received, blobs included, and the client hashes
  what it meant to send. Comparing only the reply's headers would trust the product's canonical form.
- **Liveness of the node, not of the execution.** Non-overlapping runs are weaker than the promise, which also forbids a rerun
  after a live node has finished. Workers therefore poll their node's process every 100 ms, even when idle.
- **`CLOCK_BOOTTIME` plus one offset per boot**, so that clock steps of a day do not reorder the history.
- **No exemption for the documented data-loss and third-run limits.** The brief has none.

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

It found three new violations, which docs/audit.md describes. The serious one is a third run of a 90 s plan:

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

## After the check

An executor stopped sending its claim once two replicas had granted it, so a replica whose link was down at that moment
never learned of a 90 s attempt. That matches the third run, which began 4 s after a partition healed, though the logs do not
prove it. The claim is now repeated every second to replicas that have not granted it, with a regression test. The check on
separate machines has not been repeated since. The causes of the other two violations are not confirmed; the suspect for the
`busy` is a refusal without a lookup ([hedged-quorums.md](hedged-quorums.md)) that became the router's final answer.
