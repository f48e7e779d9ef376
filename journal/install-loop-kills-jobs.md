# The install loop kills running jobs

**Found by** an independent tester (a model), under systemd. `key_file` was beside the cluster file and a functions file. Two runs of the install loop, without any
change, ended 3 of 3 jobs with `attempts-exhausted`.

**Cause.** `install.sh` replaced every file. The sandbox kills a function when a hidden file is replaced, and that counts as a crash.

**Fix.** The script leaves an unchanged file in place.

**Test.** `the_install_script_replaces_only_changed_files`.
