# An exact requirement loses its extras

**Found by** an independent tester (a model). `reader[checksum]==1.0` was installed without `checksum`, and the library's fallback returned a wrong
container number.

**Cause.** A file whose lines all had `==` was taken for the output of `pip freeze`, and resolved with `--no-deps`. With the package's own wheels it
was not resolved at all.

**Fix.** A line with extras and without a hash makes uv resolve the dependencies, and needs a lock file. A lock file says that its extras are resolved,
so a new version does not reuse one from release 0.7.0. An exact version is now recognized by its whole syntax, not by the text `==`.

A line with a hash is still installed as it stands. Such files come from a resolver, which lists the extras' distributions too, and resolving them again
would need the index at each deployment.

**Test.** `test_an_exact_version_keeps_its_extras`.
