# A result never depends on its batch mates

Release 0.4.0 saved wrong results with no fault at all. After one member's error, the Python worker called the handler again with
the objects that it had already edited (6 of 9 healthy requests wrong), and it encoded a generator's results only after the last
`yield` (153 of 200 wrong with a reused output array).

The rule now: whenever the worker cannot tell which outcome belongs to which request, it runs those requests alone, on new objects.

| Way in which a mate reached a result | Fix | Rejected |
|---|---|---|
| Parameters or the blob map edited by the first call | The worker keeps each request's line and parses it again | `copy.deepcopy` before every call, which every batch would pay for |
| A generator reuses its buffer | Encode at each `yield`, and check it like a list | Trusting generators: `yield from [model(r) for r in requests]` saved 82 of 100 wrong results. |
| Results are overlapping views of one array | Compare the address ranges that they span. Columns of one output run alone too, until they are copied. | Comparing start addresses: crops of one scratch frame saved 83 of 100 wrong results. `numpy.shares_memory` is exact, but does not cover tensors. |
| Results in a list share a dict, list, bytearray, array or saved error, at any depth | Those requests run alone | Checking only the top level, so that a nested constant would not disable batching: it saved 163 of 200 wrong results for `{"scores": output}` with one reused list. A constant costs a log line that names the remedy. Learning which objects are constant: a buffer that happens to end as it began would pass. |
| The handler sorts its list in place | All run alone, since either order could be meant | |
| Too few or too many results | All run alone | Sending a generator's results as they come: one that skips a request shifts all later ones, which shows only at its end |
| One member's transient error | All run alone. An outage then costs one more call for each request. | Failing all of them, as before |
| A result above 64 MiB | The node skips its bytes and fails only that request | Killing the worker, which used an attempt of each mate |
| With `progress = "reported"`, members that wait for their turn timed out | Any report, heartbeat or reply is progress of the whole batch. This is in the node, so it holds in any language. | |
| Separate calls added up to `max_runtime` | Each reply restarts it | |

Two effects remain, and neither saves anything wrong. A batch that hangs gives all of its callers `progress-timeout`, because nothing
says which member is at fault, and silence may not authorize another run. A crash uses one attempt of each unanswered member.

A handler whose arithmetic mixes its requests returns wrong values that no library can recognize.

## Which exceptions are transient

requests, httpx and redis raise their own classes, which do not derive from `ConnectionError`. Each keeps the socket's error as a
cause, a context or an argument, so the worker searches all three. It honours `from None`, which gives authors a way to save such an
error. Errors that a library detects itself, such as a closed connection or an exhausted pool, have no cause, and
`asyncio.TimeoutError` was no `TimeoutError` before Python 3.11, so class names count too. A wrong guess in this direction costs a
rerun, and in the other it saves an outage for ever.
