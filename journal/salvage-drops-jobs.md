# Salvaging a store dropped all of its jobs

## Symptom

An independent tester (a model) found it. One flipped bit in an unrelated result on each of three replicas lost 20 of 20 accepted jobs.

## Cause

The chunks of jobs and cancellations are in the table of segments. Salvage copied them, and then deleted them as segments without an outcome.

## Fix

Salvage keeps them. The executor already discards a job that lacks a chunk, and asks the other nodes before it runs one from the disk.

## Cost

None is known.

## Tests

`chunks_of_submissions_remain`.
