# Keys inside archives were deployed

**Found by** a developer (a model), and reproduced by an independent tester (a model).

**Symptom.** With `files = ["**"]`, a zip, tar.xz or tar.bz2 copy of the credentials reached every node, and the function
read both issuing keys.

**Cause.** The search decompressed only gzip, and skipped ELF files.

**Fix.** It descends into zip, tar, gzip, bzip2, xz and Zstandard, recognized by content, to eight levels. Libraries such as
GnuTLS embed keys for self-tests, so refusing every key in an ELF file or wheel was rejected. There it refuses tokens and
the keys of the cluster's own credentials directory. An installed version that is already pinned keeps running, so that
its node can be upgraded.

**Cost.** `function deploy`, `up` and a starting node decompress the archives that their functions file pins. This was not
measured. There are four new direct dependencies. Encrypted members and other formats, such as 7z, are not opened.

**Test.** `a_credential_is_refused_in_archives_and_executables_but_a_library_may_have_other_keys`.
