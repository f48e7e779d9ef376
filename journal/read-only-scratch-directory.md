# One request kept a compute node from ever starting again

**Found by** an independent tester (a model). A program unpacked an archive with a read-only directory beside its blob. After the next reboot, every compute
node that had run it exited at each start. Nodes that run as root were not affected.

**Cause.** `remove_dir_all` cannot empty a directory without write permission. The run's cleanup ignored that, and the start, which empties `scratch`, treated it as fatal.

**Fix.** Both give the owner access to each directory first, and so does the erasure of a local node's disk, which includes the functions' `HOME`. Whatever still
remains is only a warning at the start, since each run has a new random name there.

**Test.** `a_tree_with_inaccessible_directories_is_removed_and_the_target_of_its_link_is_unchanged`.
