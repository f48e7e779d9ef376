# The HTTP front end

## Problem

HTTP calls must merge with NDN requests, obey the same limits, and answer a cache hit for no more CPU than nginx. A loopback
request and response cost 10 µs or more in the kernel, and waking another thread costs about as much again.

## Options

| Option | Cost per call | Outcome |
|---|---|---|
| A gateway thread that uses the client library | Two thread hand-offs, two packets encoded and parsed | Not built |
| The client's state machine on an in-process face | No hand-off; still two packets, and large results reassembled per caller | The first plan; not built |
| A typed local face of the forwarder, with hyper on its thread | A function call | Chosen |

With the typed face the forwarder does the prefix check, canonicalization, merging and deadlines for every interface. Each
call opens its own face, so dropping the response future releases it; opening one is 0.8% of a cache hit.

## Measurements

`benchmarks/peers/run.py --suite hits`: one core, 64 connections, alternating runs, every reply checked. The 32-vCPU host had
a load average of 40 to 60, which explains the ranges; steal was at most 4%. Requests per CPU second, median and range:

| Server | 3 runs of 5 s | 5 runs of 3 s, after the changes in [http-uploads.md](http-uploads.md) |
|---|---|---|
| Nearfield, POST | 40,611 (36,174 to 42,899) | 38,466 (33,580 to 51,906) |
| nginx, POST | 29,874 (27,132 to 34,885) | 30,771 (23,010 to 37,186) |
| nginx, GET | | 29,638 (23,242 to 33,732) |

`perf` puts 65% of the time in the kernel, and no user function above 2%. With one read and one write per request, removing
all user code would gain 1.5 times, so replacing hyper with a special-purpose parser was not tried.

## Smaller decisions

- **No GET for `EventSource`.** A page can send a cross-origin GET without an `Origin` header, which would let any site run
  functions on a loopback cluster. Progress needs POST and `fetch`.
- **WebSocket through a pipe.** The connection becomes an ordinary byte-stream face, so queue limits and slow-reader
  handling exist once. Large packets leave as fragments of one message.
- **A refused body is read and discarded** for up to 30 s. Closing a socket with unread input resets it, and a client that
  writes before it reads would see a broken pipe and not the 413.
- **A drain stops accepting calls after 5 s.** Under steady load a router that kept accepting would never be idle, and would
  fail whatever was pending at the timeout.
