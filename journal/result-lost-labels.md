# A result lost its labels and units

**Found by** an independent tester (a model). A handler returned `series.value_counts()`, and the saved result was `[2,1]`. A `numpy.timedelta64` of 90 s
became `90000000000`.

**Cause.** The worker called `tolist` on any object that had it, also for keys. The client already refused such
[parameters](numpy-parameters-merge.md).

**Fix.** Only these become lists: NumPy's own types other than times and records, `array.array`, `memoryview`, and tensors, which have `__dlpack__`, without
named dimensions. Anything else is a `TypeError` that says what to convert. That was checked with pandas, Pint, xarray, PyArrow and PyTorch.

The message no longer quotes the value. A `repr` with an address made the error of a request in a batch differ from its error alone.

The first fix also refused a pandas `Index` or extension array, though its list omits nothing. An independent tester (a model) found that this broke
`Series.unique()` of strings, which worked on 0.7.0. Those are lists again, except for times and a `MultiIndex` with named levels.

**Cost.** A result of 20 NumPy scalars takes 107, 114 and 99 µs of worker
CPU, against 93, 67 and 79 (alternating runs on a busy host).

**Tests.** `test_a_value_whose_list_omits_labels_or_units_is_an_error` and `test_the_unique_strings_of_a_series_are_a_list`.
