# A cancel without a version left another version's job

**Found by** an independent tester (a model). A device repeated its `submit` after an activation and then cancelled. The reply was
`cancelled`, and the job of the previous version ran (10 of 10).

**Cause.** The coordinator turned to another version only if the active one had no work, and then to only one.

**Fix.** It prepares one cancellation for each version with work that the caller may cancel, asks for one confirmation, and then runs the
other rounds of each. A router confirms a cancel only once, so the cancellations could not simply follow each other. They share an
identifier, and a node does not report a version that this identifier has locked, so each round reveals the next version. Other devices' work
is left alone. If some version was cancelled and the caller's work of another may remain, the reply is `unavailable`.

**Cost.** Two more rounds for each further version. No message changed. A node of 0.5.0 also reports locked versions, so during an upgrade a
third version can be missed, and as a coordinator it still ends only one.

**Tests.** `cancel_without_a_version_ends_the_callers_work_of_every_version`, `unconfirmed_cancel_without_a_version_ends_no_work` and
`cancel_without_a_version_fails_while_the_callers_other_version_runs`.

## The search stops at a refused version

**Found by** an independent tester (a model). A device had jobs of three versions, and another device waited in a call of the second. The
reply was `cancelled`, and the job of the first version ran (4 of 4).

**Cause.** Only one node knew the call, so the other holders reported the second version as the caller's own. Its Prepare answered `Shared`,
which ended the search and did not count as remaining work.

**Fix.** If a Prepare reports the caller's work of a version that the coordinator does not prepare next, the reply is `unavailable` instead
of `cancelled`. The cancel ends the same work as before. `cancel_without_a_version_fails_if_it_stops_at_a_shared_version` shows it.

**Cost.** A node of 0.5.0 reports versions that are already prepared. So during an upgrade, a cancel that finds several versions can reply
`unavailable` although it has ended all of the caller's work.

**Still open.** The search does not continue after a refusal. If another device has requested the active version, or a version that the
search reaches first, the cancel gets `forbidden` and the caller's other jobs stay. A cancel with `version` ends them. Continuing needs a
way to exclude the refused version from later answers without locking another device's work, and was not attempted.
`cancel_without_a_version_continues_after_a_shared_version` is expected to fail.
