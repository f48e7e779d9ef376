# Unequal mappings were all sent as `{}`

**Found by** an independent tester (a model).

**Symptom.** Flask's `request.values` was sent as an empty map, so three different requests got one result.

**Cause.** The client read a `dict` subclass's own storage, which this one does not use.

**Fix.** A subclass whose length differs from that of its storage is refused. Its `items()` would drop repeated keys, and merge other
requests.

**Cost.** Such a value must be converted by the caller.

**Test.** `test_dict_subclass_that_keeps_its_entries_elsewhere_is_refused`.
