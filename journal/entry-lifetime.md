# How long a pending entry lives

## Problem

Work takes from 20 ms to 90 s. An entry must outlive it, yet be freed, with a notice to each waiter,
3 s after its executor falls silent.

## Options

These were compared by arithmetic; only the last was built.

| Option | Cost |
|---|---|
| NDN's fixed 4 s | A 90 s plan expires 22 times, and nobody is told. |
| The longest deadline, 120 s | One silent node of 150 orphans 400 entries a second at each hop, and devices learn of it after two minutes. |
| Devices poll | 1,000 waiters send 1,000 polls per interval, and unmodified NDN clients send none. |
| Link heartbeats extend all entries | A hung function on a healthy node lives for ever. |
| The executor reports progress per execution | About 12 bytes per entry and link every 250 ms; nothing for a 20 ms job. |

Reports carry the age of the last advance. Without it, each report would restart the clock, and the
notice would come up to one interval late: 3.25 s against a limit of 3.2 s.

## Timers

A heap with lazy deletion would hold three million dead timers at 1,000,000 requests/s, each a cache
miss when popped. No timer is more than about 3 s away, so one wheel of 4,096 slots of 1 ms covers
all. Entries are linked into it by index (12 bytes each) and unlinked when they end, so no stale timer
exists. A progress report only writes a timestamp; the timer is set again when it fires.

## Cases that changed the design

- **The router itself was paused.** On resuming, every entry looks expired while its progress sits in
  the socket. A timer over 30 ms late now grants 50 ms of reading first, once.
- **Equal timeouts at both hops.** The edge's entry is older, so it would always expire first, and the
  failure log would blame the zone router. The edge waits 40 ms longer, and the zone router's notice
  names the compute node.
- **Entries outlive waiters,** so that retries merge. A limit that counted waiters would then let a
  device create entries without bound by using 1 ms deadlines. The creator is charged until the entry
  ends.
- **Suspicion moves an entry but must not fail it.** On a starved host a healthy node misses probes. The
  first Interest therefore stays outstanding, and a busy reply from the replacement returns the entry
  to it.
- **Progress is not evidence of liveness.** It also arrives through a one-way partition that loses our
  Interests. Only replies and probe replies count.
- **Nodes fall silent together.** Probing only next hops with entries made one request spend 210 ms on
  each silent node in turn, which reaches the 3 s after 14 nodes. A suspicion now probes all idle
  next hops; with 20 silent nodes the request leaves the zone after 340 ms of virtual time.

## Suspecting after 160 ms

A silent next hop was first suspected after 80 + 130 ms, or 500 + 130 ms if it had only long entries. The
bound on a request's delay is 300 ms. The long case missed it outright, and at port load the slowest
request behind a paused zone router took 313 ms. The likely reason is that all edges move 210 ms of
requests at one instant, which then queue for slots.

| Option | Cost in the healthy case | Outcome |
|---|---|---|
| Probe after 40 ms | At 37 Interests a second on a link, 23% of gaps reach that, against 5% (calculated) | Rejected |
| Drop the 500 ms interval | None at port load, where every link has recent Interests. Otherwise 12 probes a second on a link that has only plans. | Built |
| Wait 80 ms for the probe's reply | No message. A node stalled for 160 to 210 ms now has its Interests duplicated. | Built |
