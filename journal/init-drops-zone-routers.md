# Adding a zone router dropped the default ones

An independent tester (a model) found it. Listing one zone router removed the two that the zone had.

**Cause.** One listed role turned off the default for the whole zone, existing nodes included.

**Fix.** A host keeps its zone routers unless its line has a count.

**Cost and limits.** Removing the word from a line no longer retires them; `zone-router*0` does.

**Test.** `adding_a_zone_router_keeps_the_default_ones` in
`crates/nearfield/tests/operations/deployment/host_changes.rs`.
