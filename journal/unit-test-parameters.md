# A unit test got other parameters than the cluster

**Found by** an independent tester (a model). With `{"box": [3.0, 5.0]}`, the manual's `handler(worker.Request(params))` halved the box to `[1.5, 2.5]`, and
the cluster to `[1, 2]`. A dict's values also came in another order.

**Cause.** A deployed handler gets the canonical form, in which `3.0` is an integer and keys are sorted. `worker.Request` took its argument as it was.

**Fix.** Outside a node, `Request` converts its parameters as the client and the node would, and raises for what the client refuses. The canonical form cannot
change, since stored identities depend on it. On a node nothing is converted, so no deployed version changes its results or pays for it.

Calling the native `canonicalize` would avoid a second copy of the rules, but a copy of `worker.py` must work without the package. The test compares both
copies instead, and found one difference: the float -2^63 arrives as an integer.

**Test.** `test_a_constructed_request_has_the_parameters_of_a_call`, with 2,000 random floats and decimals.
