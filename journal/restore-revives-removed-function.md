# `restore` left a removed function serving a superseded version

## Symptom

An independent tester (a model) found it. Version 2 was activated and then retired with `--force`. After a return to
disks on which version 1 was active, `restore` exited 0 and version 1 answered. Release 0.5.0 does the same.

## Cause

A function is removed when its active version is a retired one. `restore` added version 2 as retired, and no change
could make a retired version the active one.

## Fix

`FunctionChange::Deactivate` does that, with the current traffic as its precondition.

Retiring version 1 instead would lose a version that the backup has. Activating version 2 before retiring it would let
withdrawn code serve.

## Cost

One more administration request; the map keeps its format. A leader of an earlier release refuses the request, so
`restore` then fails and names the version. Nothing was timed.

## Tests

`older_disks_stop_serving_a_function_that_the_backup_has_removed`.
