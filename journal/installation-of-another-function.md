# A function runs another function's wheel

**Found by** an independent tester (a model). Two directories had equal requirements files with `--find-links wheels`, and each its own build of
one wheel. 15 of 30 results came from the other function's wheel, and nodes disagreed.

**Cause.** An installation's key covered the file's content and the package's wheels, but not the file's path, against which uv resolves `--find-links`.
The code that compares local wheels with their hashes resolved it against the function's directory only.

**Fix.** The key covers that path if the package supplies every wheel, and has wheels in more than one directory. Only then can the path select
other files. The comparison resolves a location as uv does.

Adding the path to every key was rejected, since the upgrade would then need the index. The affected keys need none.

**Test.** `test_equal_files_in_two_directories_install_their_own_wheels`.
