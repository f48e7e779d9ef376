# A recursive call waits until its deadline for a slot that its parents hold (open)

**Found in** the list of known issues. A function with `concurrency = 1` on one node calls itself. The child stays queued, and the caller gets
`deadline-exceeded` without a reason.

**Cause.** Children may exceed a node's slots, but not the function's `concurrency`, which is its number of workers or a limit on a resource.

**Tried and undone.** Once every run of the function on every node had waited 2 s for a call of that function, the deepest queued child got
`busy`. An independent tester (a model) showed that this refused calls that would have succeeded: 21 of 24 unrelated calls beside one deadlock, a
child whose sibling ran on a node that had left `nodes`, and one whose parent waited for the first of two calls. A pending call does not show that a
run depends on it. That was worse than a late failure of a call that cannot succeed.

**Test.** `recursion_deeper_than_concurrency_finishes` is expected to fail.
