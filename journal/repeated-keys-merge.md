# A mapping's repeated keys are dropped, so unequal parameters merge

**Found by** an independent tester (a model). With Starlette's or httpx's `QueryParams("container=C&container=D")` as parameters, a call got the cached result of
a request with only one of the containers.

**Cause.** The Python client trusted the `items()` of any mapping that is no `dict`. Those types return one value for each key.

**Fix.** It reads `multi_items()` or `allitems()` where the type has one, so the repeated key is refused like any duplicate.

Python has no common interface for such mappings. Comparing one with the `dict` of its items was rejected, since Starlette's never equals a `dict`.
Refusing every unknown mapping would break programs that follow the manual.

**Test.** `test_mapping_with_repeated_keys_is_refused`.
