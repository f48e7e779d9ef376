# `delete` and `reset` exited 0 for a misspelled name

## Symptom

An independent tester (a model) found it. With a misspelled function or version, both commands reported success and left
the intended outcomes in place.

## Cause

Neither compared the names with the map.

## Fix

If nothing matches and the map lacks the function or the version, the command fails and commits nothing. Outcomes of a
version that the map lacks can still be deleted.

## Cost

For an unknown name, `delete --yes` counts without its 10 s timeout. Without a leading controller, a `reset` that clears
nothing takes 15 s longer.

## Tests

`delete_and_reset_refuse_an_unknown_function_or_version`.
