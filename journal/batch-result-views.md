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

**A later attempt at that case failed.** A prototype also reran each result that alone in its batch had a mutable part at some path. It caught
`buffer if found else None`, but not `buffer if found else []` or a copy for the others. It also reran correct results: in 38% of simulated batches of
eight in which a tenth of the results have a box, and in 18% of batches of two with a tenth of errors. That repeats the side effects of handlers that
return their errors, as the manual tells them to. No test of the results can be exact, since a correct handler can return the same objects with the same
reference counts. Only running every request alone is. `test_a_local_buffer_that_only_one_result_holds_is_found` is expected to fail.

**Cost.** A batch of eight small results takes 266 to 312 µs of worker CPU, against 142 to 178 (three alternating runs of 10,000, on a
busy machine). Handlers that return tensors, memoryviews or rows of a global buffer now run once more for each request, until they copy.

**Tests.** `test_a_reused_buffer_is_found_at_any_depth` (ten new cases) and `test_a_reused_buffer_is_found_in_a_single_result` fail on 0.5.0.
