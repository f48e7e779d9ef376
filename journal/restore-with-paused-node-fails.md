# `restore` failed while the node that had started last was paused

**Found by** a developer (a model), when `restore_removes_a_function_while_a_compute_node_is_paused` failed once.

**Symptom.** After 30 s, `restore` failed with "routers still learn routes from before the disks were replaced".

**Cause.** It took every route epoch above those of the answering compute nodes for a lost one. A paused node that had started later
had announced a higher one, which the routers kept learning from each other.

**Fix.** After 5 s it also continues if every running router has only the map's versions, with epochs up to the map's version.

**Cost.** No format changes.

**Test.** `restore_succeeds_while_the_node_with_the_highest_route_epoch_is_paused`.
