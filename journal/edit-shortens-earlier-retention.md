# An edit's shorter retention deletes the results of earlier code

**Found by** an independent tester (a model). An installed function had no `version`. Its code was edited, and got a `retention` of 5 s. The results of the previous
code, which were to be kept for ever, were deleted too.

**Cause.** A node proposed its settings for every installed version with the same keys, and did not compare the files. Without `version`, or under `nearfield up`,
successive versions differ only in those.

**Fix.** A node on which the function is placed votes only on the version whose files it has. Other nodes do not read the files, and still vote on all of them.
That cannot shorten a retention, which needs every node's vote.

**Test.** `an_edit_changes_no_setting_of_the_previous_code`.
