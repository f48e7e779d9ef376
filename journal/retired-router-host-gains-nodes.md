# Retiring a host's only zone router gave it a compute node and an edge router

An independent tester (a model) changed `HOST quay zone-router` to `zone-router*0`, and `init` added two nodes. An earlier fix
had given such a line the default roles, so that a default host would keep them.

Such a line now keeps the host's other nodes and adds none. The test `dropping_zone_routers_changes_no_other_node` covers both
kinds of host and a repeated run, and replaces the parser's test of the earlier fix. It costs nothing. A reviewing tester (a
model) found that such a line then got no node in a new cluster, so there it has the default roles again.
