# Errors expire

## The problem

A function's error was saved like a result, so every fault that a node mistook for a bad input was the answer until an operator ran
`reset`. After a service's 503s had ended, an independent tester (a model) found 20 of 20 valid requests still failing 90 s later, and
84 after a `MemoryError` or a full GPU. Each release had added rules that recognize faults, and
[indistinguishable-faults.md](indistinguishable-faults.md) argues that no set of them is complete.

## Options

| Option | Outcome |
|---|---|
| More detectors | Rejected by that argument. |
| Save no error | Rejected: retries would repeat a failing plan of 90 s continuously. |
| Give `error_retention` a default of 60 s, and change nothing else | The same tester measured this with 2 s: a crashing request ran 14 times in 20 s, and a failed job's lookup became `not-found`. |
| Fix each error's expiry when it is saved | Not built. It needs no third retention, but a longer `error_retention` would no longer apply to saved errors. Fixing only the default's expiry is worse: removing the key from a function without `retention` would make its saved errors permanent. |
| Derive all lifetimes from the two keys | Not built. A deployment or a restore takes the longer of each retention, and the longer of "1 h" and the default is 1 h for errors but for ever for attempts. No value of the key expresses that. |
| Three retentions in the map: results, errors, attempts | Chosen. |

Errors of earlier releases must keep their lifetime. The map version of the upgrade cannot mark them, because controllers convert their
state at different log positions. So new errors have a new `OutcomeKind`, and the old index reads as `LegacyError`. No record is rewritten.

## What the first plan missed

- **An error replaces the count of crashes before it.** Crash, error, expiry, crash, crash is three crashes. An expired error now leaves a
  tombstone with its earlier attempts. Its ballot is just below the error's, so a replica that expires the error early supersedes no other
  copy. The lowest ballot would not do: it lies in another configuration, and would count twice beside a stale replica's dead grant.
- **An error can now end before the failure that it replaced.** A replica that missed a reset would bring exhausted attempts back. Results
  already left a tombstone for that case, and errors now do too.
- **A new retention starts a sweep of the whole store.** The upgrade gives every version one. But an old disk has no error of the new kind,
  so its stored sweep rules take the current value, and nothing is read. New errors enter the expiry index when they are written.

`tests/cluster/expiring_errors.rs` in `nearfield-replication` fails without either of the first two rules.

## Parents

A parent's error counts from its own save. A chain of n functions can thus fail for n periods after an outage, if each is first called just
before its callee's error expires. Passing the callee's expiry up would need it in every reply, and a guess that this error caused the
parent's. It was not built. A request that was retried during the outage recovers after one period, since its errors were saved together.

## The guesses that stay

| Guess | Without it |
|---|---|
| Python's transient exceptions | A dropped connection would fail its request for 60 s instead of 1 s, and end a submitted job for good. |
| A reply that an HTTP client has not read; a pause of the parent | `curl --max-time` or a paused node would fail a request for 60 s, although the callee's result is saved. |
| Dismissing that suspicion in the third run | A parent that never reads a body would stay `unavailable`, and its own error would never be reported. |
| Delaying a callee's error until the parent's other calls end | Likewise for a parent that stops at the first error. Saving its error despite open calls would instead save a timeout on another call, which the manual rules out. |

So expiry made none of them needless, and they all still protect a function with `error_retention = "forever"`. They are frozen.
