# `restore` put back a revoked `admin.pem`

## Symptom

An independent tester (a model) found it. After the backup, the operator replaced and revoked `admin.pem`, and then lost
the directory. `restore` failed, and the nodes refused every later command. Release 0.5.0 does the same.

## Cause

`restore` never checked the backup's certificate against the revocations in the log.

## Fix

It records those revocations before its first request, and issues a new `admin.pem` with the authority's key if they
cover the old one. The old certificate stays revoked.

## Cost

Other revoked credentials, such as `admin.token`, are not replaced. Nothing was timed.

## Tests

`restore_replaces_an_admin_certificate_that_the_log_revokes`.
