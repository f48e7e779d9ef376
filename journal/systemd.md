# Running under systemd

## Problem

Tests ran only the `ExecStart` line of the generated units. Nothing had exercised their sandbox, signals or order.

## Method

Four Debian 12 guests with systemd 252 in QEMU, under software emulation on a host at load average 50 to 90, so their
timing means nothing. Release 0.1.0 was deployed over SSH with the commands of the operations guide, and then upgraded.

| Step | Outcome |
|---|---|
| Install, bootstrap, rolling upgrade of 15 nodes | Worked |
| Stop, start, SIGKILL and `node drain` at 20 requests/s | On 0.1.0, devices timed out 27 of 1,050 requests, with no violation. The cause was not found; that run kept no history. After the upgrade, 1,680 of 1,680 got results. |
| Reboot one host under load, with the new units | 275 of 275 got results |
| Reboot every host; kill every guest | Recovered unaided, with a saved result. A revoked token was still refused. |
| Add a host with a program function, revoke its nodes, remove it | Worked |

## What it found

- At a reboot, systemd signalled all five nodes of a host within 120 ms, so the zone routers and the controller drained
  while the other two nodes needed them. `After=` now orders them, since units stop in reverse order.
- `install.sh` could not tell that a node had failed to start. `Type=notify` would be exact, but a unit of that type
  cannot start release 0.1.0 in a rollback. The script checks that each main process survives 2 s.
- The guide copied the binary with `scp`, which cannot overwrite a running program. The binary now travels in the bundle.
- The rolling upgrade required reading `status` before each of up to 550 restarts. `status --wait` makes it a loop.
- A router's `TimeoutStopSec` was fixed at 180 s, whatever its `drain_timeout`.

## Restarts that cannot succeed

In the [fourth audit](independent-check.md#fourth-run) a revoked compute node exited with 78, and then with 1 every second, because the
supervisor loads the credentials before it starts the node. Routers and controllers also exited with 1, and the unit exempted no status.

`RestartPreventExitStatus=78` was rejected. A compute node exits with 78 for every startup failure, also in release 0.1.0, so a host
whose address or DNS was late at boot would have stayed down. A revoked certificate and a refused data directory now exit with 77, and only
that prevents a restart. Tests check the exit codes and the unit's text; this was not run under systemd.

## The stop timeout of deployed functions

`init` derives `TimeoutStopSec` from the functions file, so it cannot cover a function that is deployed later. `TimeoutStopSec=infinity`
would let a hung node block a reboot. Instead, the node sends `EXTEND_TIMEOUT_USEC` once when its drain starts, with the longest
`max_runtime` that it runs plus ten minutes. The node is a child of the unit's main process, so the unit needs `NotifyAccess=all`, and
functions do not inherit `NOTIFY_SOCKET`. A test receives the message on its own socket; this was not run under systemd.

## Rolling upgrade under load

Emulation is too slow for load, so this ran as plain processes: 23 nodes with TLS on eight shared cores, restarted in the
guide's order while the `bench` of 0.1.0 sent 1,000 requests/s. All 60,060 requests got results, with no violation.
Repeating 4,004 requests from before the upgrade executed nothing.

Three more runs at 86d133b gave the same outcome for 160,160 requests, one of them with the new `bench`. The last also sent
6 MB of parameters to a function that returns them, from a client of each release, after every restart of a compute node or
router. All 36 replies were correct.
