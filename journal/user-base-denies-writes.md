# Protecting the Python user base denied unrelated writes

**Found by** an independent tester (a model), before the release. Every write below `~/.local/share` failed, and so did `mktemp` under
Landlock with `HOME=/tmp/home`.

**Cause.** All of `~/.local` was read-only, and Landlock denies new files in every ancestor of a protected path.

**Fix.** Only `lib` and `bin` are read-only. In a namespace, the user base stays a mount point, so a function cannot replace it. Landlock
omits a user base anywhere in the temporary directory, unless another protected path already denies new files there.

**Cost.** In that case functions can change each other's user packages, as in 0.5.0. Under Landlock a function still cannot create an entry
directly in the node's `HOME` or `~/.local`.

**Tests.** `only_the_code_in_the_user_base_is_read_only` and `protecting_the_user_base_does_not_deny_temporary_files`.
