# An HTTP call from before a cancel ran the work again

An independent tester (a model) sent an HTTP call 0.9 s before a successful cancel, through a paused edge router or with a
slow upload. It started a second run in 8 of 8 trials, where the Python client got `cancelled`.

A cancel applies to the calls that started before it, and an HTTP call's start was the moment at which its body had been
parsed. It is now the arrival of its headers, from which its deadline already counted.

The test is `http_call_whose_body_ends_after_a_cancellation_starts_no_run`. Each HTTP call makes one more allocation.
