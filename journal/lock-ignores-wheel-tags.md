# A lock file selects a release without a wheel for the nodes

**Found by** an independent tester (a model). The newest release declared Python 3.8 or later, but had a wheel only for a later Python than the nodes'.
pip selects the previous release, while the deployment failed.

**Cause.** uv's universal resolution reads `Requires-Python`, but not the wheels' tags.

**Fix.** The requirements are first resolved for each minor version of Python, which does check the tags. Those releases become constraints of the universal
resolution, each with a marker for its version.

| Option | Why not |
|---|---|
| Resolve only for the operator's Python | The lock file would depend on that machine's Python again. |
| Resolve the versions in turn | With NumPy, pandas, ONNX Runtime, boto3 and Pillow, twelve versions took 84 s. They run at once instead. |

**Test.** `test_a_range_selects_a_release_with_a_wheel_for_each_python`.
