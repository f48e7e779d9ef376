# A file's name disabled `memory_bytes`

**Found by** an independent tester (a model). A worker that had mapped a file with a Latin-1 name held 400 MB under a limit of 200 MB.

**Cause.** The parser of `smaps` in the `procfs` crate fails on a line that is not UTF-8, and the sampler counted a failure as 0 bytes.

**Fix.** The sampler reads the three fields that it needs itself, and never looks at a name.

**Test.** `the_limit_applies_beside_a_mapped_file_whose_name_is_not_utf_8`.
