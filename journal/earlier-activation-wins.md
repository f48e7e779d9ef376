# An activation that waited for workers undid a later one

**Found by** an independent tester (a model).

**Symptom.** `activate 1` waited for stopped workers, `activate 2` started and exited 0, and the first then committed and exited 0 too.

**Cause.** The commit's precondition was the traffic after the wait. The traffic before it would not do: a later activation of the
active version changes nothing, and a later but slower one would lose.

**Fix.** Each activation registers its target with the leader when it starts, and checks after its wait that it is still the latest.

**Cost.** Two more requests to the leader. The record is in the leader's memory, so [a change of leader](activation-order-after-leader-change.md) loses it. Under a leader of
0.5.0, the later commit wins.

**Test.** `an_activation_that_waits_for_workers_does_not_undo_a_later_one`.
