# After 256 elections, `restore` erased later results

**Found by** an independent tester (a model), who confirmed a documented limit on real processes.

**Symptom.** The disks were copied, the leading controller restarted 270 times, and `delete` ran. After the copies were put back, `restore`
erased 20 of 20 results that had been saved since.

**Cause.** A restored deletion ends at the first version that its history does not share with the map. A map remembered 256 terms, so the
record lacked the term of the copies. The same happened if 256 terms passed between the return to the copies and `restore`.

**Fix.** From protocol version 2 on, a map remembers 65,536 terms, which is an election every hour for seven years. Routers still receive
the last 256.

**Rejected, by argument.** Branch identifiers are random, so no shorter summary can show whether a term is an ancestor. A start time in
the identifier would make `restore` depend on clocks again. Sparing every doubtful version would bring deleted results back.

**Cost.** Beyond 256 terms, the map and each logged deletion keep growing by one entry for each election. Terms that a map has forgotten
under an earlier release stay unknown.

**Test.** `a_deletion_spares_later_outcomes_after_hundreds_of_terms`, which fails without the fix.
