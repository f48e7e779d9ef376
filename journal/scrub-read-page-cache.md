# The scrub read the page cache instead of the disk

**Found by** an independent tester (a model), who inverted a byte below the file system. The scrub reported nothing while the page cache
had an intact copy, which on a node with enough memory lasts until the next boot.

**Cause.** The scrub used the same buffered reads as requests. It also read the tree by key, through the engine's own cache, and never read
dictionaries or the parts of a table that no lookup needs.

**Fix.** It reads result files, tables, value files and dictionaries with `O_DIRECT`, and the tree's files whole, against their checksums
in the manifest. Where a file system refuses `O_DIRECT`, it drops the file's cached pages first.

**Rejected.** Always dropping the pages, which would evict the results that requests need once in each pass.

**Cost.** The scrub's 8 MB/s now always come from the disk.

**Test.** `the_scrub_finds_a_bad_sector_that_the_page_cache_hides`, in the store's fault tests.
