# A submitted child lost its rank when it restarted

**Found by** an independent tester (a model), by reading.

**How it showed.** Parents fill every slot, and one submits a child and polls it. After a transient error the child restarts from
its copy, and never gets a slot.

**Cause.** A job that starts from a copy was never a child.

**Fix.** It is one if the copy's call depth is above zero. Copies have always had that field.

**Test.** `submitted_child_that_restarts_from_its_copy_takes_a_child_slot` in `crates/nearfield-executor/tests/node/children.rs`
fails without the fix.
