# Fat LTO

A prototype measured 0.96 of the server CPU with `lto = "fat"`. Releases still use thin LTO.

The last step of a fat build runs on one core. On a busy 32-core host it had used 5 min 21 s of CPU and over 2 GB when I stopped it.
A comparison on a quiet machine, which ran three builds at once and then built an example, exceeded its limit of 340 s. So no fat
binary was tested, and the gain was not confirmed.

The README's first command and CI both build `release`. Fat LTO would fit a separate profile for distributed binaries, once measured.
