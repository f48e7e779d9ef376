# A new dictionary took the id of a lost one

**Found by** an independent tester (a model).

**How it showed.** One node lost both files of a dictionary, restarted and trained another. In 3 of 60 clusters, a
delivered result then became `unavailable` on the two undamaged replicas.

**Cause.** The next id was the highest one in the directory plus one. Some old values decompress without an error under
the new dictionary, to wrong bytes. One with a higher ballot replaced the other replicas' copies in catch-up.

**Fix.** Ids are random, from 266 million values that earlier releases never reached. A value whose dictionary is lost
is corruption, and salvage drops it. An unreadable sector in a copy now counts as damage too, and a temporary error on
one copy no longer does when the other is missing.

**Alternatives.** A checksum in each frame, or a counter in the tree, would not protect the values that are already stored.

**Cost.** Three more bytes for each compressed outcome. An id that an earlier release has already reused is not detected.

**Test.** `a_new_dictionary_does_not_decode_the_outcomes_of_a_lost_one` in
`crates/nearfield-store/tests/store/compression.rs` reads wrong bytes without the fix.
