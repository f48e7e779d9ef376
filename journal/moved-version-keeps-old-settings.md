# A node that a version had left kept serving it with the old settings

**Found by** an independent tester (a model).

**Symptom.** After a deployment that changed `nodes` and lengthened `max_runtime`, 13 of 24 calls got the old limit's saved error.

**Cause.** A draining installation took requests for as long as it had any, as a retired version must. `deploy` did not wait for it.

**Fix.** If the version is still published, the node stops taking its requests after 0.5 s, and `deploy` waits for that.

**Cost.** A change of settings that replaces workers returns up to 0.5 s later. Requests that are queued on such a node [still run there](move-drops-queued-work.md).

**Test.** `node_that_a_version_has_left_takes_no_request_after_the_deployment`.
