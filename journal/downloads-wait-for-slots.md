# A download waited until one of 16 others had ended

**Found by** an independent tester (a model).

**Cause.** A device ran 16 downloads at a time, to stay within the edge router's send queue. Each kept its slot to its end, so a result
of 100 kB could wait for one of 64 MiB. An edge router of release 0.5.0 ends an offer that has had no request for 4 s.

**Fix.** The limit counts the bytes that are requested, and downloads take turns for each refill of their window.

**Tests.** `small_download_finishes_before_the_large_ones_that_precede_it` and `short_downloads_start_together`.

**Cost.** Over 16 large results now finish together, not in order, and the device holds all their buffers meanwhile.
