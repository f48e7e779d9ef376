# A Rust call hangs under another executor inside tokio

**Found by** an independent tester (a model). A synchronous wrapper used `futures::executor::block_on` inside a tokio task. After about 70 calls, one never returned.

**Cause.** A call polls tokio's channels, which spend the budget of the thread's task. Once that is used up they wait for the task to yield, which it never did.

**Fix.** A call polls them without that budget.

**Test.** `a_reply_is_ready_in_a_tokio_task_that_never_yields`.
