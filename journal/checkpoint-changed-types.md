# A checkpoint returned with other keys and types

**Found by** two independent testers (models). A planner's state had integer keys, and its rerun saved `{"0":3,"1":3,"2":3,"0":1,"1":1,"2":1}`. A sum of
`Decimal("0.1")` continued as a float. Only a crash showed either.

**Cause.** A checkpoint was encoded like a result, with conversions that decoding does not reverse. Tuples, NumPy values, subclasses and a list that
occurs twice changed too.

| Option | Outcome |
|---|---|
| Raise in `report_progress` | Rejected. It fails every request of a program that works until it crashes. |
| Discard what JSON would change | Built first. Both testers' handlers then ended in `attempts-exhausted`, since their reruns started over and crashed at the same step. One `numpy.float64` would also disable a planner's checkpoints. |
| Decode each checkpoint and compare | Built. A report of 15,000 pairs took 25 to 44 ms, against 10. |
| **JSON for a tree of JSON's own types, a pickle for the rest** | Chosen. What fails to pickle or unpickle, or does not fit, is discarded and logged once. |

Unpickling trusts nothing new: only the same version of the same function reports the checkpoint, and the nodes that hold it also supply the code.

**Cost.** Worker CPU for each report, in three alternating runs on a busy host:

| Checkpoint | 0.7.0 | Now |
|---|---|---|
| Three keys, with its request, in µs | 59, 36, 48 | 44, 47, 77 |
| 15,000 pairs as JSON, in ms | 10.3, 7.2, 6.8 | 11.6, 13.5, 14.5 |
| The same in a tuple, so pickled, in ms | 8.8, 7.3, 8.4 | 1.7, 1.6, 1.7 |

**Mixed releases.** The pickle was first a string in `checkpoint`. In review, a model saw that a host with the Python package of 0.7.0 would give that string to its handler.
It now has its own field, which such a worker ignores. A node of 0.7.0 ignores it in a report too, and passes on a newer node's copy intact.

**Tests.** `python/tests/test_worker_checkpoints.py`, and `a_pickled_checkpoint_reaches_only_a_worker_that_can_decode_it`.
