# A closed link crashed a router during a change of version

**Found by** a developer (a model), with seed 956 of the simulator's suite `versions`.

**Symptom.** An edge router panicked with "the next hop's face is open" when its link to a zone router closed.

**Cause.** The router detached and moved that link's entries one at a time. One ended, and its waiter joined the same request's entry
of another version, which still named the removed next hop.

**Fix.** All entries are detached before any moves.

**Cost.** A second pass over the link's entries; not measured.

**Test.** `a_router_survives_a_closed_link_during_a_change_of_version` replays the seed. A later protocol change can redraw it. The
crash was not reproduced with real processes.
