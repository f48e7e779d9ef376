# Calls between functions used only retired edge routers

**Found by** a developer (a model).

**Symptom.** After the only edge router moved to another host, every call from a function failed until its node restarted.

**Cause.** The gateway chose its edge routers once, at the node's start.

**Fix.** It chooses them again whenever the node's cluster file changes.

**Cost and limits.** None in speed. A version that predates `calls` bypasses the gateway, and keeps the addresses of its
node's start.

**Test.** `functions_call_through_a_replaced_edge_router`.
