# One function could change another's Python code

An independent tester (a model) had a function write `usercustomize.py` into its user site directory. Another function then
returned 10 of 10 wrong results.

**Cause.** All functions got the node's `~/.local` as `PYTHONUSERBASE`, and the sandbox left it writable.

**Fix.** The node creates that directory before each start and makes [its code](user-base-denies-writes.md) read-only. If it cannot create it, the function gets
no such variable. Because a data directory may be inside `~/.local`, a Landlock rule for a read-only directory now omits the
hidden directories in it.

**Alternatives.** A private user base would hide the operator's `pip install --user` packages, often including `nearfield`
itself.

**Cost.** A function's `pip install --user` fails, unless its `environment` sets another `PYTHONUSERBASE`. Under Landlock a
function cannot create files directly in the node's `HOME`. So where that is in the temporary directory, the user base
may stay writable under Landlock.

**Tests.** `the_shared_python_user_base_is_read_only` and `a_directory_inside_a_read_only_one_stays_hidden`.
