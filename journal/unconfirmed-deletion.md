# An unconfirmed `delete` also covers later results of the nodes that it missed

**Found by** an independent tester (a model). The compute nodes were cut off from the controllers, and `delete` exited 1. Twenty results
that were computed ten seconds later were deleted when the links returned.

**Cause.** A deletion applies to every outcome whose nodes had an earlier map.

**Not changed.** The command has not completed: it says that the deletion stays in force, and asks for a repetition, which would delete
those results too. A limit by time would keep results that such nodes derive from deleted ones. The manual now says what is covered.
