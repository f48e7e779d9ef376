# A cut-off edge router denied a new function

**Found by** an independent tester (a model).

**Symptom.** A function was deployed while a host was cut off. That host's edge router answered the final `unknown-function`, and `unavailable` for earlier functions.

**Cause.** Only outcomes needed [confirmed versions](who-confirms-versions.md). The absence of a function or a version did not.

**Fix.** A router that lists functions of its site, and has no recent confirmation, answers `unavailable` for any other function or version.

**Cost.** A misspelled name gets a retryable error there until the cut heals.

**Test.** `an_unconfirmed_router_denies_no_function_or_version`.
