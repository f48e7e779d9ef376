# `deploy --activate` activated a parent before its new callee

**Found by** an independent tester (a model). With the parent first in the file, its calls got `unavailable` until the callee was
published: for 0.2 s, for 10 s beside a stopped edge router, and without end after an interruption.

**Cause.** The command published the versions in the file's order.

**Fix.** Callees without an active version come first. The others keep their order. `restore` still restores functions concurrently,
so a parent that it activates can be `unavailable` until its callee is restored.

**Cost.** The summary's lines follow that order.

**A gap,** found by another independent tester (a model): a callee whose active version had been retired counted as active.

**Tests.** `deployment_activates_a_new_callee_before_its_caller` and `deployment_activates_a_retired_callee_before_its_caller`.
