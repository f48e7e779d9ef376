# `zone-router*0` dropped a host's other nodes

**Found by** an independent tester (a model), in a review of the fixes for `init`. Adding that field to a line without roles dropped the host's
compute node and edge router.

**Cause.** The default roles applied only to a line without any role field.

**Fix.** They apply to a line that asks for no node. It costs nothing.

**Test.** `dropping_zone_routers_keeps_the_default_roles` failed before the fix.
