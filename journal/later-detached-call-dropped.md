# A detached call never ran after a cancel of unknown work

**Found by** an independent tester (a model). Five seconds after a cancel's `not-found`, 10 of 10 detached calls with a deadline below their round trip never ran.
Release 0.7.0 does not have the bug.

**Cause.** [Such a cancel commits a fence](cancel-of-unknown-work.md), after which every call needs its device's confirmation. These devices had left by then.

**Fix.** A cancellation records that it has found no work. If no device answers within 1 s, a detached call then runs provided that its timestamp follows the cutoff.
The mark is an entry among the cancellation's jobs that 0.7.0 ignores. None of the 10 calls is dropped now.

The rule does not apply once any cancel of the identity may have found work: progress renews a detached call's timestamp, so a router's copy of the cancelled
call could pass for a later one.

**Cost.** Such a call starts 1 s late. An earlier detached call can run after `not-found` if its device repeats or finishes its upload after the cancel,
and then does not answer for 1 s. A node that has missed one of several cancels still requires the confirmation.

**Test.** `unconfirmed_detached_call_runs_only_if_it_follows_a_cancel_that_found_no_work`.
