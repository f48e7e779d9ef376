# A router served a superseded version

**Found by** an independent tester (a model), as the first two cases. The others were limits of
[the confirmation](who-confirms-versions.md) and of [the handling of forks](router-survives-fork.md).

## A retired version returned after a cut

A host was cut off during `retire --force`. When the cut healed, its edge router served the retired version for up to 0.7 s. A removal has no
epoch, so the outdated compute node's route stayed listed, and the zone router's answer confirmed all that the edge router listed.

A compute node announces all its functions under one epoch. So a later epoch without the function now overrules the routes of nodes that have no
lease or are silent. A router's answer confirms only if it lists every function of the receiver. A site's last function leaves no route to carry an epoch.
There the zone confirms its empty list, and a router drops that confirmation when a function appears.

- The first version also overruled responsive nodes with a lease. An existing test showed that they must keep serving until the change reaches them.
- A sibling zone router's omission proves nothing. It announces the highest epoch that it has heard from anyone, with only its own nodes' functions.

## An isolated edge router kept the home's version

A host reached the home but not its own site, which switched to a site-scoped version. Another site's results needed no confirmation, although the
choice of that site depends on the own site's map.

Requiring a confirmation for every call to a home would stop all of them in a site whose compute nodes are down. Instead the home's route shows
whether [any site can have its own version](commands-missed-a-site.md), and only then does the edge router need one. It refuses before the request
leaves, so no job is accepted either. No message has changed: routers of release 0.7.0 ignore the scope of a label that is not deployed.

## Too small a majority

A router took its zone's size from its cluster file, which is not installed everywhere when a compute node is added. It now also counts every member
that it has heard of. That alone failed for a router that restarts behind the cut, so compute nodes announce their map's members of the zone, in a field
that routers of release 0.7.0 ignore from them. Nodes that were cut off before the zone grew cannot know of that, and still count the old zone.

## A paused forked node

Its last announcement claimed a lease, and overruled current nodes until a probe timed out after 165 ms. After a conflict, a lease now counts only once
the node has answered a new probe. The function is `unavailable` for that round trip.

**Tests.** `removals.rs`, `an_isolated_router_follows_only_a_home_that_no_site_can_have_left`,
`the_majority_counts_the_members_that_the_cluster_file_lacks`, `a_restarted_router_counts_the_members_in_its_nodes_maps`
and `the_last_announcement_of_a_paused_forked_node_overrules_no_other`.
