# An executable behind a link was not pinned

**Found by** an independent tester (a model).

**Symptom.** With `command = ["target/read_id"]` and `target` as a link, a rebuild kept its derived version, and 10 of 20
replies were the old build's.

**Cause.** Any executable that resolved to a file outside the function's directory was taken for the host's interpreter.

**Fix.** It is pinned, unless it is Python. Exempting only virtual environments was rejected, since a copy of any Python
lacks its standard library.

**Cost.** Such functions get another digest. A link to another runtime that needs its own directory, such as Java's, must
be replaced by that runtime's real path. Versions that 0.5.0 pinned keep running the original until they are replaced.

**Test.** `a_linked_executable_is_pinned_and_its_earlier_version_still_matches`.
