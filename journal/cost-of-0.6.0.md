# What the fixes of 0.6.0 cost on the image request

0.5.0 (38a830b) and 89f24ba7 alternated on an otherwise idle machine with 32 AMD EPYC cores, three runs each, built with thin LTO:

```sh
taskset -c 0-7 benchmarks/images/compare.py --sides nearfield --cases 4x16KiB --repeats 1 --seconds 6
```

That is 2,400 requests/s, half of them duplicates. No request failed or was wrong.

| | 0.5.0 | 89f24ba7 | Ratio of medians |
|---|---|---|---|
| Server CPU for each distinct request, µs | 1,421, 1,326, 1,274 | 1,522, 1,433, 1,456 | 1.10 |
| Client CPU for each distinct request, µs | 365, 333, 340 | 367, 356, 363 | 1.07 |
| p50 beyond the work, ms | 2.41, 2.19, 2.20 | 2.64, 2.47, 2.47 | 1.12 |
| p99 beyond the work, ms | 4.21, 3.68, 3.53 | 4.47, 4.14, 4.30 | 1.17 |

The final code, c0596057, was measured in the same way. Both sides became slower from run to run, so the three pairs' ratios of server
CPU, 1.09, 1.14 and 1.04, say more than the medians.

| | 0.5.0 | c0596057 | Ratio of medians |
|---|---|---|---|
| Server CPU for each distinct request, µs | 1,225, 1,256, 1,500 | 1,340, 1,433, 1,554 | 1.14 |
| Client CPU for each distinct request, µs | 324, 339, 375 | 342, 361, 376 | 1.06 |
| p50 beyond the work, ms | 2.00, 2.09, 2.53 | 2.23, 2.44, 2.72 | 1.17 |
| p99 beyond the work, ms | 3.66, 4.35, 4.88 | 3.91, 4.35, 4.62 | 1.00 |

The cost was not attributed to single fixes, and nothing was tuned. Each fix's own file has its cost in availability and formats.
