# Unconfirmed settings served requests, and blocked a rollback

**Found by** an independent tester (a model), as gaps in the fix for untested settings.

**Symptoms.** A file shortened the active version's `max_runtime` and then failed on another function. The timeouts of that interval
stayed saved. After an interrupted deployment of settings that cannot start, `function activate` refused the version with "only 0% of
the workers are ready". If its workers had been stopped, every call failed.

**Causes.** A node switched to the new settings as soon as its own workers were ready, or at once if they were stopped. Commands looked
only at a node's newest installation of a version.

**Fix.** A node serves the confirmed settings until the map confirms the new ones, unless none of the confirmed workers can start. A node
that only the new placement has uses the longer `max_runtime` until then. `deploy` waits for the switch. `activate` and `function list`
count the installation with the most ready workers, and `activate` accepts the confirmed placement.

**Rejected.** Holding back only `max_runtime` in the command. Other settings can cause saved failures too, and every worker would
start twice.

**Cost.** Both sets of workers run until the whole file is ready, and after an interruption until the next deployment. Changing an
unused version's settings starts its previous workers too. An added node restarts its workers once if `max_runtime` is shortened.

**Limit.** An added node served with the other new settings until [a later fix](added-node-serves-unconfirmed.md). Nodes of earlier releases behave as before.

**Tests.** `crates/nearfield/tests/catalog/settings.rs`.
