# `activate` failed while the leader ran an earlier release

**Found by** an independent tester (a model), as a regression of [the order of activations](earlier-activation-wins.md).

**Symptom.** Against controllers of 0.5.0 or 0.4.0, every `function activate` failed with "this node does not serve POST
/v1/admin/activation-order".

**Cause.** The command expected `not-found` for that path, and those releases answer `unknown-function`.

**Fix.** It expects `unknown-function`.

**Cost.** None.

**Test.** `an_activation_proceeds_without_an_order_under_a_leader_of_0_5_0`.
