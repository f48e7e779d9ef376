# A function's `LD_PRELOAD` ran outside the sandbox

An independent tester (a model) deployed a library and named it in `environment.LD_PRELOAD`. It opened three keys and a
store file for writing.

**Cause.** The node set the function's variables on the reaper, whose dynamic loader runs before any sandbox exists. The
reaper also started in the function's directory, where a relative entry in the node's own `LD_LIBRARY_PATH` would find the
function's files.

**Fix.** Every variable for the function travels under a prefixed name, and gets its own name at the `exec` inside the
sandbox. The reaper starts in `/`, and changes directory once it is loaded.

**Alternatives.** A list of dangerous names would never be complete. Arguments are visible to all users, and a single JSON
variable would limit the whole environment to 128 KiB.

**Cost.** None is expected, and it was not measured separately.

**Test.** `a_functions_variables_reach_no_process_outside_the_sandbox`, under both mechanisms.
