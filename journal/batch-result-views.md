# Batch results that were views of a reused buffer

**Found by** an independent tester (a model). A handler filled one NumPy structured array for each request and returned its record.
168 of 200 requests got another request's box, and those results were saved.

**Cause.** The check for shared memory listed the unsafe types, and took the rest for safe. A `numpy.void` has no address and no
dimensions, so it counted as immutable. Any other object with `tolist`, a dict's keys, arrays of objects and dict proxies evaded it too.

While fixing that I found a second hole. The check compared results only with each other, so `return buffer if found else None` passed
when just one member returned the buffer that the others had since overwritten. An independent tester (a model) found it too, with a
member that returned an error: 2 of 400 results were wrong.

**Fix.** A result keeps its batch only if it is provably independent: every part has a known type, no address range overlaps another
result's, and nothing outside the results still refers to a mutable part. The last test compares each object's reference count with the
references among the results, as a cycle collector does. An uncounted reference only makes a request run alone.

Serializing each value before the handler continues is possible only for a generator that computes lazily, which the worker cannot
tell from one that does not. A local object that is overwritten and then returned for a single member looks exactly like a new one, so
that remains the handler's error.

**Cost.** A batch of eight small results takes 266 to 312 µs of worker CPU, against 142 to 178 (three alternating runs of 10,000, on a
busy machine). Handlers that return tensors, memoryviews or rows of a global buffer now run once more for each request, until they copy.

**Tests.** `test_a_reused_buffer_is_found_at_any_depth` (ten new cases) and `test_a_reused_buffer_is_found_in_a_single_result` fail on 0.5.0.
