# A cancel without a version stopped at a shared one

**Found by** an independent tester (a model). A device had queued a request under two versions, and another device had requested the active one. The cancel got `forbidden`, and 5 of 5 jobs of the other version ran.

**Cause.** Nodes omitted only the versions that the cancel had locked. A refusal leaves no lock, so [the search](cancel-ended-one-version.md) could not get past it.

**Fix.** A released lock stays in its table until it expires, and blocks nothing. The search omits its version, and continues after any refusal. The reply is `cancelled` if the caller's own work has ended,
as it already was when a node knew that the other version was shared.

**Rejected, by reading.** Listing the visited keys in the query, which changes a message.

**Cost.** One more round for each refused version.

**Test.** `cancel_without_a_version_continues_after_a_shared_version`.
