# The health line missed outages and reported a false one

An independent tester (a model) saw a green line while 2,114 of 2,114 calls failed, and a red one after the restart of the
node that had run the last success. Later testers saw no outage for a parent whose callee was removed, or with two of three
compute nodes down.

- **Failed calls.** Only finished runs counted. Edge routers now report the ages of each version's last result and of the
  failed calls since. Ten of those within a minute, after the newest result on any edge router, are an outage. Codes that the
  device's own request explains, such as `invalid-params`, do not count. The same rule shows the removed callee, so its test
  makes ten calls where the expected failure made three.
  A reviewing tester (a model) got an outage from one failure that ten devices shared, so identical calls count once. Calls
  that all get one saved error are therefore no outage.
- **The false outage.** Only the node of a successful run remembered it. The edge router's record of that run now counts too.
  It still occurred if both restarted, or if the success was a submitted job. So a node's start, and the last heartbeat of
  one that is down, now count as a possible success. A real outage then needs three new failed runs or ten calls.
  A reviewing tester (a model) found that a running node with an unreachable HTTP port then hid every failed run, so a node
  counts as down only once the leader has lost its link, or its heartbeats for 3 s.
- **Most nodes down.** The controllers evict no node then, so the map shows every shard as available. The overview now also
  counts shards by the replicas that answer its poll. That left the metric `unavailable_shards` and its alert at 0, so the
  leader now also counts a silent majority as lost. A leader that is cut off from serving nodes raises the alert too.
- **A removed callee.** Ten calls were needed, and the outage named only the parent. A controller now lists the callees
  without an active version from the map. `status --wait` still succeeds, since the cluster is healthy.

The tests are in crates/nearfield/tests/operations/outages.rs. The cost is three stores for each reply, and a list of the
copysets in a controller's status; neither was timed.
