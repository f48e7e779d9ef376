# `reset --all` exited 0 while shards waited for their disks

An independent tester (a model) started the compute nodes without their volumes. `reset --all` printed "cleared 0 requests",
and all 20 errors were served once the volumes were back. The command trusted every node that answered its search.

It now also fails if the map has unavailable shards or missing disks, by the check that `retire` uses. The test is
`up_keeps_running_until_both_empty_disks_are_accepted`. A reset needs no controller, so without one it waits 15 s for the map
and then skips the check.
