# The order of reruns after a crash

## Problem

An identity gets two attempts, and a crash uses one attempt of every execution on the node. The test of a request that
crashes its node passed, but it looked only at that request. Its neighbours fail over along the same route, start their second
attempts beside it, and die with it again. They are then `attempts-exhausted` until an operator resets each one.

To measure it: six compute nodes, the `port` workload at 2,000 requests/s, and ten rounds of four 1 s plans plus one request that
aborts its node after 10 ms, all from one zone. Debug build, load average about 55 on 32 cores. The three runs of each version
were consecutive, not alternating.

| Version | Plans exhausted, of 40 | First-seen OCR requests exhausted |
|---|---|---|
| Every rerun starts at once | 19, 15, 8 | 18, 17, 7 |
| Short reruns one at a time, long ones after 300 ms | 0, 0, 0 | 0, 0, 0 |

A later run of three rounds lost 1 plan of 12, so the rate is low but not zero.

## Options

- **One last attempt per node, strictly.** It isolates the cause completely, but a rerun could wait 90 s behind a plan in a
  small cluster. Not built.
- **Answer busy to a second last attempt**, so that the router spreads them. The router's final try goes to a queue, which can
  leave a plan waiting while other slots are free. Not built.
- **Separate them in time.** Chosen. It needs no message and no state outside the node.

The attempt number is known only once the claim is granted. The node then releases the claim and claims again later, because a
crash charges the attempt to any held grant, whether or not its function has started.

## Cost and limits

A plan's rerun begins about 300 ms later; it began 61 ms after the crash before. Short reruns wait for each other, for at most
300 ms. First attempts are unaffected.

A request that takes longer than 300 ms to crash its node still takes the reruns beside it along. Functions run in worker
processes, whose crash is an ordinary saved failure, so this needs something like exhausting the host's memory.

## Workers that delay the registration

The independent check saw plans rerun 1.35 s after a crash, against the 1 s promised. The restarted node took 0.2 to 1.0 s to
register, which is what proves its predecessor dead. The first guess, a slow search for the leading controller, was wrong: a
dozen Python workers were starting on the machine's two cores. Workers now start 150 ms after the node. With one node confined
to two cores, the time from restart to registration went from 0.57–0.67 s to 0.11–0.21 s (four crashes each).

A lower priority for workers would also work, but would slow every function on a host that runs other software.
