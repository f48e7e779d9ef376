# `requests --at` searched the day before

**Found by** an independent tester (a model). `--at` with the next minute found nothing, although its help promises the replies within two
minutes of that time.

**Cause.** A time without a date meant its last occurrence, which was a day earlier.

**Fix.** For `--at`, that occurrence may be up to two minutes ahead. It costs nothing.

**Test.** `a_time_within_the_future_margin_is_not_yesterday`, which fails if the margin is ignored.
