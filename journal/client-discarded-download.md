# The client discarded a result that it had fully received

An independent tester (a model) downloaded 4 MiB from a draining edge router, which sent all of it and exited. The call
failed with `unavailable` in 11 of 12 trials.

**Cause.** Another thread hashes content of 4 MiB or more. A closed connection cancelled its downloads, including those
that awaited only that hash.

**Fix.** A fully received download outlasts its connection, and another edge router's reply no longer replaces it. No
alternative was tried, and there is no known cost.

**Test.** `keeps_a_fully_received_download_when_its_edge_closes` in the client's device tests.
