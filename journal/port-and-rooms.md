# The full port and two rooms on separate machines (0.7.0)

## The questions, written before the runs

**A. Does the brief's port still hold?** That is 150 compute machines, 400 edge routers, 30,000 devices and 60,000 image requests/s, through a
zone's loss and return. Release 0.5.0 [had a p99 of 76 to 115 ms](zone-loss.md#the-full-port-with-four-cores-per-compute-machine). I/O threads, pacing, shared inputs and
result files have changed every hop since, and were tuned on three large nodes. One 32-core host saturates at this load even without images or TLS, and the
faults of 0.5.0's zone return appeared on 150 machines but not on 48. So only the full size answers it. It runs once, after a rehearsal on 12 compute machines.

**B. Does a dense node's load hold from a few nodes to 16, in two rooms with a witness, through a room's loss and return?** The load is 1,875 first-seen requests/s
of the frame mix per node, and 3,750 after the loss. Three nodes at 3,750 use two thirds of one host, so 16 need separate machines. Two rooms need at least
four nodes, which is the small size. The bare network is measured first, with all servers and with one room's. If it cannot carry the target, the run uses 70% of what it carries.

Both runs check every answer and every reply's deadline. An audit of 0.5.0 on separate machines had replies that were up to 148 ms late.

## Rehearsals

The port was rehearsed on nine compute machines at the same load per machine (dc4055a0, thin LTO). The hypervisor took 25% to 80% of single machines' cores, and moved
from one machine to another every 10 to 20 s. The floor's p99 went from 55 ms to 1,026 with it. In the worst 10 s, 3,000 of 36,000 requests failed, and one load machine, which
had lost 53% of its cores, handed over 149 replies up to 209 ms late. So every machine's stolen time is now sampled each second, to tell such periods from Nearfield's own.
