# Legal float parameters were `too-large`

**Found by** an independent tester (a model). The Python client refused a float32 array whose canonical form has 10 MB of the allowed 16 MiB.

**Cause.** It measured an intermediate encoding, with nine bytes for each float and a terminator for each container.

**Fix.** That encoding now has canonical floats and definite lengths, so its size is the canonical form's.

**Cost.** Identities are unchanged. The speed was not measured.

**Test.** `test_the_size_limit_applies_to_the_canonical_form` sends exactly 16 MiB, and fails on 0.5.0.
