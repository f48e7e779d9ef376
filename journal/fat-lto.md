# Fat LTO

A prototype measured 0.96 of the server CPU with `lto = "fat"`. The first attempt to confirm that failed: on a busy host the last step
had used 5 min 21 s of one core and over 2 GB when I stopped it, and a comparison on a quiet machine exceeded its limit of 340 s.

The second ran both builds of one commit at the same time on the same 24 cores. CPU of the event loops with fat LTO and one codegen
unit, against thin LTO:

| Load | Edge router | Compute node |
|---|---|---|
| Images, first series | 0.99, 0.99 | 0.98, 0.99 |
| Images, an hour later, with the same two files | 0.91, 0.91, 0.91 | 0.89, 0.89, 0.88 |
| No images | 0.94, 0.96, 0.93 | 0.93, 0.95, 0.90 |

Rounds agree within a series, and the series do not. I did not find why. How the page cache holds each executable may matter
([code-layout.md](code-layout.md)). So the gain is between 1% and 12%, and no run showed a loss.

The `release` profile now has it, so `cargo install` from a checkout gets it. A separate profile would have reached almost nobody.
The build took 4 min 16 s against 1 min 36 s on 24 cores, with about the same CPU time, and 6 min 48 s beside other builds. CI overrides
the profile by environment, and the `simulation` profile keeps thin LTO.

## Moved to its own profile

A code review pointed out who paid for this: every newcomer, whose first command was `cargo run --release -- demo`, and who
waited 256 s instead of 96 s for a demonstration that the gain cannot improve. `release` has thin LTO again, and the new
profile `production` has fat LTO. The installation command, the wheel's script and the benchmarks name it. CI no longer
overrides anything, so it builds what the first command builds.

The cost is the one that I feared above: `cargo install` without `--profile production`, and `pip install ./python`, get
thin LTO, and such a node needs between 1% and 14% more CPU time (the inverses of 0.99 and 0.88). CI still never builds
with fat LTO. These are the figures above; nothing was measured again.
