# Unequal NumPy parameters merged

**Found by** an independent tester (a model). Five years and five months, as `timedelta64`, had one identity, so the second call got the
first one's result. So did two records with swapped fields, and NaT and `None`.

**Cause.** The Python client trusted `tolist()` of any object. That drops time units, field names, and a pandas index.

**Fix.** Only NumPy's own types are converted, and only with a dtype of booleans, numbers, text, bytes or objects. Anything else with
`tolist` is `invalid-params`. Converting records to maps was rejected, because existing functions would silently get another shape.
An array without rows stays `[]` whatever its width: an empty list of boxes is common, and has no value to lose.

**Cost.** Callers that passed times, records, series or tensors must convert them. Accepted values keep their identities.

**Test.** The nine cases of `test_a_value_whose_list_omits_its_unit_or_labels_is_refused` fail on 0.5.0.
