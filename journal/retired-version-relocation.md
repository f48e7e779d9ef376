# A retired version of 0.5.0 returned with other code

**Found by** an independent tester (a model), in a review of the fixes for pinning. A version that 0.5.0 had pinned was retired and then deployed
again, or named again under `up`. It gave another answer for 5 of 5 requests. Two other such versions were refused.

**Cause.** `retire` discarded the declaration, and with it the rule by which the version's paths are relocated. Only a published version kept
the old rule, or was exempt from the new refusals.

**Fix.** `retire` keeps the rule's one-byte marker, and a retired version with the same digest counts like a published one. A retired
installed version that a new one's checks would refuse is still refused under `up`.

**Tests.** `a_retired_version_returns_with_its_relocation_rule` and `a_retired_package_returns_although_a_new_one_would_be_refused` failed
before the fix.
