# What the fixes of wrong results cost on the image request

The digest in keys, the age counter, the job register and the map position in replica messages all touch a request's path.
0.6.0 (fca2937a) and 86aeba94 alternated on an otherwise idle machine with 32 AMD EPYC cores, five runs each, built with thin LTO:

```sh
taskset -c 0-15 benchmarks/images/compare.py --sides nearfield --cases 4x16KiB-tls --repeats 1 --seconds 10
```

That is 2,400 requests/s through TLS, half of them duplicates. No request failed or was wrong.

| | 0.6.0 | 86aeba94 | Ratio of medians |
|---|---|---|---|
| Server CPU for each distinct request, µs | 1,775, 1,784, 1,888, 1,738, 1,837 | 1,696, 1,985, 1,897, 1,762, 1,802 | 1.01 |
| Of which the controllers | 7, 9, 8, 8, 7 | 10, 13, 13, 9, 11 | 1.4 |
| p50 beyond the work, ms | 2.89, 2.94, 3.14, 2.83, 3.02 | 2.75, 3.36, 3.12, 2.89, 3.04 | 1.03 |
| p99 beyond the work, ms | 4.61, 5.38, 5.08, 4.59, 4.82 | 4.62, 5.78, 4.91, 4.63, 5.36 | 1.02 |

Only the controllers' median lies outside the range of 0.6.0; they now commit the age counter every second. Submits and cancels,
which gained round trips, were not timed.
