# A delayed confirmation restarted cancelled work

**Found by** the simulator's `cancellations` suite, in 1 of 3,000 seeds. A run started after a successful cancel, when every caller had had `cancelled`.

**Cause.** A router passed each confirmation to its entry's current next hop, even if another had asked for it. One spent 313 ms on a stalled link, and arrived just
after that node had sent its own check. The node measured no delay, so it placed the cutoff 313 ms too early and took the call for a later one.

**Fix.** A router passes a confirmation on only if the current next hop has asked for one.

**Limit.** A confirmation does not name its check. If both next hops have asked, the answer to the first can still count for the second.

**Cost.** One face identifier in an entry's retry state. No format changes.

**Test.** `confirmation_goes_only_to_the_next_hop_that_requested_it`.
