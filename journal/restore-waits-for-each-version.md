# `restore` waited 10 s for each version

**Found by** an independent tester (a model).

**Symptom.** With the edge routers stopped, as the manual says, six versions of one function took over 60 s to restore.

**Cause.** Each deployment waited until a silent edge router's version must have expired.

**Fix.** A function's deployments share one such wait, which runs beside its activation. A canary and each retirement still add their own.

**Test.** `restore_publishes_every_version_before_it_waits_for_a_stopped_router`.
