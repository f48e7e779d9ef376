# Counting a deadline from its request's arrival

## Problem

A node added a request's time in its socket to the deadline. After a 300 ms pause of an edge router, the reply came 252 ms late,
and after a 3 s pause 48 of 50 expired requests ran.

## Options

| Option | Outcome |
|---|---|
| `SO_TIMESTAMPNS` on every socket | Built. Replies precede the deadline by 48 ms after any of those pauses, and none of the 50 runs. |
| The time of the event loop's previous poll | Not built: an idle loop cannot tell when its pause began, and would refuse fresh requests. |
| The sender's clock in each Interest | Not built. It would also cover the sender's queue, but no stock client sends it. |

TCP merges waiting segments and keeps the latest timestamp. So requests that wait together on one connection get the time of the
last bytes, which may be a probe. The delay is therefore a lower bound, and no request is refused early.

A frame that spans reads counts from its first bytes. At first the edge window's latency did too. It then took a slow uplink for a
backlog, and shed requests for seconds after the uplink had recovered. Latency now counts from the last bytes.

## Long turns of the event loop

Timestamps alone left replies late while an edge router read 80 uploads of 3 MiB. Each stream yielded after 128 KiB, but a turn
visited all of them, and a reply needs several turns against a margin of 25 ms. Late replies of 500, on a shared host:

| Code | Late |
|---|---|
| 0.4.0 | 395, 264 |
| Timestamps | 140, 168; at a raised priority 91, 110 |
| Four streams continue per turn | At a raised priority 20, 37; on an idle machine 4 to 18, by at most 66 ms |
| And only 16 KiB for other streams meanwhile | 24, 43, 12 against 27, 52, 3. No gain; reverted. |

The remaining late replies came in groups. `perf` samples of the event loop, matched to each group's time, showed two causes. The
longest stalls, up to 70 ms, were `madvise`: once a second, mimalloc returns all free memory within some `free`. A purge thread had
been deleted as tuning for crowded hosts, which was wrong. Stalls of 30 ms were page faults in copies.

| Code; two alternating runs | Late |
|---|---|
| Before | 21, 15 |
| A body's buffer gets its full capacity at 128 KiB instead of 1 MiB | 14, 24 |
| A purge thread | 1, 2 |
| Both (chosen) | 0, and 1 by 1 ms |

Three later runs of a release build, beside builds and tests on the other cores, had 0, 1 and 3 late replies, by at most 23 ms. They were
not profiled. The lower threshold at first let the framer reserve an unchecked length, which the test of corrupted Interests caught.

## The late reply of a draining edge router

The audit once read a reply 32 ms after its deadline. A draining edge router closes the connection with each reply, and the audit
recorded no read delay after a close. A TLS server that replies and closes while the client is blocked for 35 ms reproduces that:
the audit recorded 0 ms, and now records 36. That matches the original record, in which the client was blocked for 35 ms.

## The last late replies

For each late reply I read the CPU time and the run-queue time of the edge router's event loop from `/proc/PID/schedstat`, between its timer and the reply, which has 25 ms.
There were two kinds. In one, the loop had waited 20 to 30 ms for a core on a host at a load average of 30 to 70. In the other it had run for 24 to 36 ms, also at a real-time
priority. Half of its profile was page faults, which are slow in a virtual machine.

- Each new stream copied 128 KiB before it first waited for a turn, so a burst of 80 made one turn of 10 MB. The earlier limit of 16 KiB probably failed because a stream took its
  permit in a task that ran only after all the others. Waiting streams are now counted at once, and others then get 8 KiB.
- A reply shared its stream's count of bytes, and could wait for a turn behind all uploads. A small write now never waits.
- Another thread maps the pages of a body above 256 KiB.

| Code; five alternating runs | The loop's longest CPU time before a reply, ms, with up to 10 from sampling | Late of 500 |
|---|---|---|
| Before | 15, 16, 24, 15, 17 | 1, 0, 0, 2, 4 |
| The first two changes | 15, 21, 16, 15, 37 | 2, 0, 0, 1, 12 |
| All three | 16, 18, 16, 21, 15 | 0, 1, 1, 15, 8 |

So on that busy host the run queue decided, and these runs show no gain. In four alternating runs at a load average of about 30, the earlier code had 0, 1, 2 and 1 late replies, after 28 to 36 ms of
CPU time. The new code had 3, 0, 0 and 0, and the one of them that I read followed 32 ms in the run queue and 3 ms of CPU time. Eight runs of the final code at a load average of 40 had none in six, and
four in two. An idle host was not available.

## Wall-clock steps

A receive timestamp is on the wall clock. I had assumed that using only its age was safe, but a step between the arrival and the read
counted as age: with 25 forward steps a second, the audit saw 29 calls fail without a fault, some 1 ms into a deadline of 10 s.

| Option | Outcome |
|---|---|
| Convert the timestamp with both clocks' offset now and at the socket's previous read, and take the later time | Chosen. It needs no threshold, and costs one read's age after a step. One failure remained, on a connection that had not been accepted yet. |
| A new connection starts from the listener's last empty backlog | Added. No failure in 3,379 calls. |
| `TCP_INFO`'s time since the last data | Not built. It is monotonic, but near zero on a socket with a backlog that still receives. |

I judged a step back and another forward between two reads too rare to handle, and the final audit hit it twice. A timestamp that precedes the
socket's previous one now has no age. A gap remained if the socket was idle for longer than the step, and the second step fell between the arrival and its read.

A read that empties the socket now checks an age above 10 ms against `TCP_INFO`, which costs one system call. With timestamps that a preloaded library
moved back by 5 s, 10 of 10 calls on idle connections had failed, and now none does. `steps_back_and_forward_do_not_age_input_on_an_idle_socket` was the
expected failure. `TCP_INFO` cannot date a read that fills its buffer, so `steps_back_and_forward_do_not_age_input_that_fills_the_read_buffer` is one now.
A `timerfd` with `TFD_TIMER_CANCEL_ON_SET` would report every step. It was not built, because only a step of the machine's own clock could test it.

`input_keeps_its_arrival_time_when_more_follows` is the expected failure for requests that wait together. The kernel discards the earlier timestamp, so
only a sender's clock in each request could restore it.

## The backlog after an outage

The audit's [profile](independent-check.md) of late replies after a power loss showed page faults in two places. All requests that had waited for a route were
copied into one growing buffer in one turn, and each `delete` allocated a new content store. Entries now move with 256 KiB per turn, a link's
backlog is a list of reusable buffers, and the content store clears only its index. They were not measured apart.

## Wider margins

The script still failed two of four runs on a loaded host, by up to 10 ms. A reply at a deadline of 500 ms had a margin of 25 ms, and [a wait for a core](#the-last-late-replies) alone takes 20 to 40.

| Option | Outcome |
|---|---|
| A margin that follows the loop's recent timer delays | Not built. A waiter's deadline is set at its admission, so the first stall would still make replies late. |
| A tenth of the deadline, up to 100 ms, and half of that on a device | Built and measured, but **not kept**. The protocol documents a twentieth and at most 50 ms, which the audit checks, and every call would lose that much more of its time. |

These are five alternating runs of `collapse/late_replies`, on 20 cores at a load average of 70 to 76. The wider side also has [the pause of event loops](core-shortage.md), and fat LTO.

| | Late of 500 | By up to, ms |
|---|---|---|
| The present margins | 74, 21, 152, 45, 64 | 76, 28, 113, 180, 46 |
| Twice those | 0, 0, 0, 3, 1 | 19 and 10 |

So replies stay late when a thread of the edge router or the device gets no core for longer than the margin. A tenth of the deadline with the present cap of 50 ms would give
this script the same margin and pass the audit. It was not run.
