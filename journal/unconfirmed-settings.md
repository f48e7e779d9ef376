# Untested settings stopped the active version

**Found by** independent testers (models).

**Symptom.** Deploying the active version with other `nodes` stopped its workers before the new ones were ready. After an
interrupted deployment of settings that fail, a restarted node had no worker.

**Cause.** A deployment tests settings by writing them to the map, which then had no record of those that work.

**Fix.** The map keeps the last confirmed declaration while a version's is unconfirmed. A node that has it runs it until
the new workers are ready there, or, if the new placement excludes it, until the confirmation. Backups hold it too.

**Rejected.** A field of `Function` would change the positional encoding of control messages, which earlier releases read.

**Cost.** One appended field of the map. After an interruption, the old and the new placement both serve, and a restarted
node starts both sets of workers, until the next deployment. Nodes of earlier releases behave as before.

**Tests.** `crates/nearfield/tests/catalog/settings.rs`.
