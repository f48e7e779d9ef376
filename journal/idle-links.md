# TCP settings for idle links

Most of the port's 20,000 links from edge routers to compute nodes are idle between images. Three things went wrong on them.

## One lost keepalive closed a link

Linux ignores the probe count when `TCP_USER_TIMEOUT` is set: it closes at the first keepalive timer after that timeout with a probe
outstanding. With 2 s for both, there was one probe. Devices had the same fault at 60 s.

| Option | Outcome |
|---|---|
| Probe earlier | The timers count whole seconds, so 2 s still holds one probe. |
| A user timeout of 5 s | Not built. It also slows the redial after a partition, which leases depend on. |
| No keepalive | Not built. The acceptor would keep the link of a dead host. |
| The dialer sends data after 1 to 2 s without output, and the kernel probes after 3 s | Chosen. TCP retransmits data. |

The data is a repeated Hello, which 0.4.0 parses and ignores, so it needs no capability. With 1% packet loss, 56 links and 60 s, 0.4.0
sent 2,732 probes and closed 44 links; now there are no probes and no closes. It costs the acceptor a wake-up every 2 s per idle
link, which was not measured at the port's size. Device connections keep kernel probes, ten of them from 50 s on.

## Slow start after idleness

Median round trips per first-seen image request, as (latency - 20 ms of work) / 30 ms, at an MTU of 1,500 with 15 ms of emulated delay
each way, on three edge routers and three compute nodes. One run each, on a busy host. The sysctls applied to the devices too. The
namespace refused CUBIC, so Reno stands in for it.

| 0.4.0 with | 3 devices, 20 requests/s (about 160 samples) | 10 devices, 2 requests/s (about 55) |
|---|---|---|
| Reno | 4.4 | 8.5; p90 11.4 |
| Reno, `tcp_slow_start_after_idle = 0` | 4.4 | 4.4; p90 5.4 |
| BBR | 4.5 | 5.0; p90 6.1 |
| BBR, `tcp_slow_start_after_idle = 0` | 4.5 | 4.8; p90 5.3 |

No socket option turns the restart off, so `install.sh` sets the sysctl.

## BBR's stalls

On loopback at that MTU and 1,000 requests/s, one of three runs of 0.4.0 had sockets with unsent data, nothing in flight and no send for
up to 80 ms, at a pacing rate of 2 Mbit/s. Reno needs no privilege and no `tcp_allowed_congestion_control`, so links between nodes use it.

I first set it on every socket. That gave 4.4 and 4.7 round trips on a BBR host with the sysctl. The longest wait was 4 ms in two runs,
and 36 ms in one where the host was overloaded. The 4 ms waits and the 4.7 suggest that a socket that connected with BBR stays paced
after the change; I did not confirm it. Setting it before `connect` needs another connector.

But the table shows that Reno would slow a BBR device that lacks the sysctl, and `install.sh` never runs on devices. So device connections
keep their host's algorithm, and a busy BBR device can still stall.

## Result

With the sysctl, the dev profile and one run each: 4.6 round trips at 20 requests/s and 5.0 at 2 on a BBR host, and 4.5 at 2 on a Reno
host. In three runs at 1,000 requests/s, the longest wait with unsent data was none, 4 and 40 ms. The host's load average was about 100,
and I did not identify the socket that waited 40 ms, so the stall is not shown to be gone. An edge router of this version kept its four
links to a 0.4.0 cluster through 12 s of idleness.

## Pacing outlived BBR

The suspicion above was right. Over 500 bursts of 66,000 bytes with a 1,460-byte MSS, `perf` counted the kernel's `tcp_pace_kick` timers:

| Sender | Timers |
|---|---|
| BBR | 3 |
| Reno, set after `connect` on a BBR host | 500 |
| Reno, set before `connect` | 0 |

So the first fix had given every image a pacing delay that BBR itself did not have. Dialers and listeners now set the algorithm before the
handshake. hyper's connector cannot, so a loop of a dozen lines races the addresses in its place. With loopback's large MTU the servers' CPU
time did not change. At an MTU of 1,500 on a quiet host, fifteen runs, six or seven at a time, saw no socket wait with unsent data. Two runs with the old order saw
none and one of 4 ms, so a quiet host rarely shows the 40 ms stall either way.

Round trips were then measured as above, with the sysctl on nodes and devices, in one run each on a busy host:

| Mean idleness of a device | BBR host: median; p90 | Reno host |
|---|---|---|
| 0.3 s: 3 devices, 10 requests/s | 4.5; 4.5 | 4.2; 4.3 |
| 10 s: 20 devices, 2 requests/s | 4.8; 5.8 | 4.2; 5.3 |
