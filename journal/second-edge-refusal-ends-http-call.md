# A short pause of an edge router failed a function's pending HTTP calls

**Found by** an independent tester (a model), as a regression of [moving older calls](old-http-call-fails-at-silent-edge.md). An edge
router paused for 0.6 s while the next one had no route, and 4 of 4 parents got `unavailable`.

**Cause.** The gateway added an attempt at the next edge router, and took its refusal as final. That ended the first attempt, which
would have succeeded.

**Fix.** A retryable refusal is final only if no other attempt is pending.

**Test.** `a_refusal_of_the_second_attempt_does_not_end_the_first`.

**Cost.** If the first edge router stays silent, the call fails after 3 s of that silence, with `unavailable` instead of the refusal.
