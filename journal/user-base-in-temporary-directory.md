# A user base in the temporary directory stayed writable

**Found by** a reviewer (a model) of [the previous fix](user-base-denies-writes.md). Under Landlock, with the node's `HOME` in the temporary
directory, one function could change the Python code of the others.

**Cause.** The node shared the user base before it decided whether the sandbox could protect it.

**Fix.** It shares the user base only if it is protected.

**Rejected.** Protecting it and setting `TMPDIR`, which breaks code that names `/tmp`.

**Cost.** In that layout, functions lose the node's `pip install --user` packages until its `PYTHONUSERBASE` is moved. The directory itself stays
writable, like any other in the temporary directory.

**Test.** `the_shared_python_user_base_is_read_only` now covers three locations of `HOME`, and tries to replace `lib`, `bin` and the base.
