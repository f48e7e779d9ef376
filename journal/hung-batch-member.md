# One hung member of a batch gives the others `progress-timeout`

**Found by** a developer (a model), in [batch-isolation.md](batch-isolation.md), and reproduced by an independent tester (a model).

**Tried.** A prototype took the first unanswered member of a silent batch for the hung one, and kept the others pending until
`max_runtime` had ended the batch and they had run alone. One run each, with seven healthy members:

| | Now | Prototype |
|---|---|---|
| The hung request is first: healthy ones that fail | 7 | 0 |
| It is last, and `max_runtime` is 20 s: healthy ones that fail | 7 | 1 |
| The same: its own `progress-timeout` comes after | 3.2 s | 23.6 s |

**Still open.** The prototype was not kept, since it breaks the notice within 3 s whenever it guesses wrongly. Any other order has the
same flaw: the worker's silence is identical whichever member hangs. The failure is not saved, and a retry after `max_runtime` gets
the result. `healthy_request_survives_a_hung_member_of_its_batch` is still expected to fail.
