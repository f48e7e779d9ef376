# `node accept-disk` exited 0 without an effect

An independent tester (a model) ran it just after starting two nodes with empty disks. Both commands succeeded, and all shards
then waited, in 3 of 3 runs. The map still described the previous process, whose disk lacked nothing, so there was nothing to
accept. While most nodes are down, the map stays that way.

The command now first asks the node whether it has registered, and fails otherwise. The test is
`accept_disk_fails_for_a_stopped_node_that_the_map_counts_as_live`. The command needs to reach the node.
