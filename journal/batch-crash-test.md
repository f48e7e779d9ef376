# The batch crash test repeated its set-up

**Found by** a reviewer (a model). `a_crashing_input_exhausts_only_its_own_attempts` started up to 20 clusters until four calls formed one batch.

**Cause.** A batch does not wait for a slow grant, so a real cluster cannot guarantee its size.

**Fix.** The test runs once, and its input always crashes. It asserts the same four replies, exactly two crashes, and a second attempt that runs alone.

**Cost.** It no longer asserts that the first crashed batch had four members. Two deterministic tests cover a full batch:
`input_that_crashes_a_batch_exhausts_only_itself` in the executor, and the new `an_exit_before_any_reply_is_a_crash_of_every_member` with a real process.
