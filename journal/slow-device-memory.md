# One slow device made other devices' transfers busy

An independent tester (a model) let one device download four 64 MiB results at 1 MB/s, or upload eight 64 MiB blobs at 12 MB/s.
Another device then got `busy` for 20 of 20 calls with 300 KB.

**Cause.** A transfer reserves its whole length from one budget for all devices, and keeps it for as long as its link needs.

**Fix.** `MemoryShares` charges each transfer to a device. In a full budget, a transfer evicts the newest ones of a device that
holds more, as HTTP downloads already did. Reading found the same fault in four more places, and a test confirmed each:

- Results that wait for an unmodified NDN client. They use the same eviction.
- The complete blobs of incomplete uploads, and incomplete packets. Each device has [a share](../docs/reference/resources.md#slow-devices).
- A blob that an edge router holds counted only its content against `max_device_bytes`. It now counts 256 bytes more.

**Not built.** A fixed share of the transfer budgets would refuse a device that is alone, and two devices would still fill them.

**Tests.** Those whose names contain `leave_memory_for_another`, and `tiny_blobs_count_with_their_overhead`.

**Cost.** In a full budget a transfer that has begun can fail, together with the calls that have merged with it. Under a lasting
overload the largest transfers lose. One device can have only four 16 MiB packets arriving at once. Four devices together can
still fill the memory for packets, and two that for incomplete uploads.
