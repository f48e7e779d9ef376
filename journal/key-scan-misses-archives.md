# The search for keys missed some Zstandard and zip files

**Found by** an independent tester (a model). The cluster's credentials were deployed in the output of `pzstd` and of `zstd --long=28`, in a
zip application inside a tar file, and in a truncated zip file.

**Cause.** The search knew no skippable frame, took the decoder's window limit for the end of the file, tried `#!` files as zip files only
at the top level, and needed a zip file's index.

**Fix.** It recognizes both headers at every level, allows every window size, and reads a zip file without an index member by member.

**Cost.** The search of a file with a long window can take up to 2 GiB of memory. In a truncated zip file it stops at the first member
whose header has no length.

**Test.** New rows of `a_credential_is_refused_in_archives_and_executables_but_a_library_may_have_other_keys`.
