# A request's dropped views accumulated

**Found by** an independent tester (a model), before the release of [the fix for kept arrays](kept-array-overwritten.md). A handler called `get_blob_view`
for each of a million records of a 4 MB blob. It exceeded a `memory_bytes` of 256 MiB twice, and ended as `attempts-exhausted`. 0.7.0 answered it.

**Cause.** That fix lists two views for each call, and dropped them only when the request ended.

| Option | Outcome |
|---|---|
| Return one view for each blob | Not built. A handler's `with view:` would release it for every other holder. |
| Drop unused views from the list's end | Not built. A loop's variable still holds the last view during the next call. |
| **Drop all unused views whenever the list has doubled** | Chosen. The time for each call is constant on average. |

The list is now a dict whose keys are never reused, so threads can add and drop views without a lock. The tester's handler gets its result.

**Test.** `test_a_running_request_frees_its_dropped_views_and_retains_the_others`.
