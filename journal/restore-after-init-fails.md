# `restore` could not return the keys of a running cluster after `init`

## Symptom

An independent tester (a model) found it. The credentials were lost, and `init` created new ones. `restore` then found
no leading controller. Release 0.5.0 does the same.

## Cause

`restore` assumed that a listening controller had the new keys, and used those before it replaced them.

## Fix

It first tries a TLS handshake with the backup's keys. If a controller completes it, `restore` moves the new keys away
and continues as for lost credentials.

## Cost

One more request to each controller, only when the keys differ. Nothing was timed.

## Tests

`a_running_cluster_gets_its_keys_back_after_others_were_created`.
