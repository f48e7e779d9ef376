# The leading controller carries out deployments and activations

## Problem

`function deploy` ran up to five commits on the operator's machine: stage, publish, activate, confirm the settings, and shorten a
retention. A command that was interrupted left a staged version or two sets of workers for ever, although the manual said that
interrupting a command does not cancel it. Each gap between two commits needed a precondition against concurrent commands, and testers
kept finding more ([1](overlapping-deployment-settings.md), [2](earlier-activation-wins.md), [3](activation-order-after-leader-change.md),
[4](parent-activated-before-callee.md)). An independent reviewer (a model) counted 59 of 341 commits in the commands.

## Decision

The map holds the desired state as a *rollout*. Compute nodes report their workers' readiness over the control channel while one runs,
and the leader's planning pass publishes, activates or reverts. The map's order is the order of commands, so the later one wins under
any leader. The command waits for the outcome, and then for the routers. Every wait of a command goes through `wait_until`.

These went: the leader's in-memory record of activations and its endpoint, the nodes' endpoint that started stopped workers, the
`Publish` change, the separate commits for settings and retentions, and the sorting of callees before callers.

## Options

Only the last was implemented.

| Option | Why not |
|---|---|
| A signal handler in the command reverts | It misses SIGKILL and a lost machine, and keeps every precondition. |
| Staged entries expire unless the command renews a lease | The protocol stays in the command, and an interruption after the publication is still partial. |
| The controller runs the command's code, over HTTP | Controllers would need an operator's rights on the nodes, and no test could run it on a virtual clock. |
| Every heartbeat carries the readiness of every version | An activation would take one commit instead of two. But 60 functions on 150 nodes make 9,000 entries a second, for a rare command. |
| One commit publishes and activates | The first node to apply that map would be the only route, and get every request. |
| Rollouts in the map, with reports only while one runs | Chosen |

## What stays in the command

- **Routers.** They have no link to the controllers. A report through compute nodes would miss a router that is cut off, which is the
  case that matters. Only the operator's machine sees a refused connection, the proof that a node is stopped. So the command passes
  the stopped compute processes to the leader, which needs a report from every other node before it shortens a retention.
- **`function retire`.** It must wait for the routers between two of its steps. An interruption can leave a canary's share ended.
- **`reset` and `restore`,** whose input is not in the map.

## Cost

An activation that waits for workers takes two map versions instead of one. A deployment with `--activate` takes three, as before.
`deploy --activate` now counts as an activation from its start, so a rollback of one of its functions fails and reverts it.
A deployment that would shorten a retention beside a silent node deploys nothing; it used to deploy all but the retention.

The code did not shrink as the reviewer had estimated, by 1,500 lines. The rules for readiness moved from the command to the leader and the
nodes, and the reports are new. Speed was not measured.

## Installed functions keep their vote

The same review proposed to turn `--functions` and `functions_file` into ordinary deployments. That was not done, since the manual
describes the vote itself:

| The manual says | As an ordinary deployment |
|---|---|
| A setting changes once most nodes have started with it, and a shorter retention once all have | No command runs when a node restarts with an edited file, so a node must ask. If the first one wins, one stale host shortens a retention and deletes results. If the controllers count, that is the vote. |
| A node whose copy differs does not serve the version, and `status` names the file | It would fetch the package and serve it. |
| `concurrency` and other keys may differ between nodes | A package has one declaration. |

Any compute node could also make all others run its code, which `compute_nodes_cannot_deploy_a_package` forbids. Removing the vote needs a
decision to change the manual: `init` and `up` would run `function deploy`, and an edit would need that command instead of a restart.

## Tests

`rollouts.rs` in the membership tests, on a virtual clock, and `the_cluster_completes_or_reverts_an_interrupted_deployment`.
