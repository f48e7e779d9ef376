# An ACL changed the mode of deployed code under Landlock

An independent tester (a model) set `system.posix_acl_access` from a function, which changed the mode of its code and of the
cluster file.

**Cause.** The reaper checked only the `chmod` family. It also resolved `/dev/fd/N` and `/proc/thread-self` as its own, so
`chmod` through those passed.

**Fix.** It also checks the eight calls that set or remove an extended attribute, and resolves those links for the caller.

**Alternatives.** Refusing all such calls would break `cp -p` and `shutil.copy2` on a function's own files. The check keeps
the race that `function-sandbox.md` describes.

**Cost.** Under Landlock each such call waits for the reaper. That was not measured.

**Test.** `both_mechanisms_hide_directories_and_expose_their_listed_parts`.
