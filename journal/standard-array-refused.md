# `array.array` parameters were refused

**Found by** an independent tester (a model), before the release.

**Cause.** [The check for lossy conversions](numpy-parameters-merge.md) accepted only NumPy's types.

**Fix.** `array.array` and `memoryview` have neither units nor labels, so they stand for their lists again, with the identities that 0.5.0
gave them. A subclass may add either, and is still refused.

**Cost.** None known.

**Test.** `test_a_standard_library_array_is_its_list`.
