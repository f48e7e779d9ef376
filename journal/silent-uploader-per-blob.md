# A silent device delayed each blob of a merged call

An independent tester (a model) silenced a device's link during an upload of 100 blobs. A second device with the same call
missed its deadline of 10 s in 3 of 3 trials. Routers counted stalls for each digest, so they asked the silent device first
for every blob, which cost 1 s for each eight.

An entry now also counts each waiter's stalls over all blobs, and breaks ties with that count. The test is
`device_that_stalled_on_one_blob_is_asked_last_for_the_next`. The cost is one counter for each waiter that has stalled.
