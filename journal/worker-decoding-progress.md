# A Python worker's decoding of large parameters got `progress-timeout`

**Found by** an independent tester (a model). With `progress = "reported"` and 3,000,000 floats, 6 of 8 calls failed on a busy host,
although the handler started a heartbeat on its first line.

**Cause.** The worker library decodes each fraction in Python before the handler starts, and reported nothing meanwhile.

**Fix.** It decodes the parameters of a line over 64 KiB once it has read the whole batch, and reports progress after every 10,000
fractions. The input is bounded, so this cannot hide a hang.

**Cost.** One more function call for each fraction of such a line. The time still counts towards `max_runtime`.

**Test.** `test_decoding_many_fractions_reports_progress` in `python/tests/test_worker.py`.
