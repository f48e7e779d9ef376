# A deletion missed results on copies of running nodes of 0.6.0

**Found by** an independent tester (a model), who confirmed the [open case](outcomes-of-a-newer-map.md#what-remains) on real processes.

**Symptom.** One node was copied after it had saved results of map versions that no copied map had. The copies were started with 0.7.0, and
after `restore` 20 of 20 deleted results were served. The manual's extra step avoided that, but nothing asked for it.

**Cause.** Those releases did not record such outcomes, so the controllers used the version numbers again. A deletion then took the results
for later ones.

**Fix.** The first version that this release commits on such a map skips a million numbers, as a recovery does. The skipped versions have a
branch of their own, so a node that returns with a newer map is still noticed. The extra step is gone from the manual.

**Rejected, by argument.** `restore` cannot tell these copies from those of stopped nodes, and runs after the numbers have been used again.
An automatic recovery would refuse a late node with a newer map.

**Cost.** Map versions are above a million after an upgrade from 0.6.0 or earlier, which adds up to two bytes to each stored outcome.

**Test.** `deletions_cover_the_versions_that_an_earlier_release_has_lost`.
