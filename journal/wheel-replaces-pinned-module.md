# A wheel replaces a function's own module

**Found by** an independent tester (a model). With `PYTHONPATH = "."`, a wheel's module with the name of a pinned one was imported instead of it.

**Cause.** The wheels were put first on `PYTHONPATH`, and the startup module takes every later entry for the host's.

**Fix.** The entries of `environment.PYTHONPATH` that lie in the function's copy come before the wheels, as in a virtual environment.

**Cost.** An existing version with such a collision now runs its own module, so its new results can differ from its saved ones.

**Test.** `test_a_pinned_module_on_pythonpath_precedes_a_wheel`.
