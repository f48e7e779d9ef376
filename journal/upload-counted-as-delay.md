# A slow upload counted as a delay

**Found by** an independent tester (a model). A device sent pairs of 200 kB frames at 1 Mbit/s. The first of each pair took 1.6 s to upload, and missed its
deadline of 2.8 s. Release 0.7.0 does not have the bug.

**Cause.** The call was over 1 s old at its arrival, so it [needed a confirmation](answered-call-ran-again.md), which waited behind the second frame.

**Fix.** The edge router remembers when the last gap of over 500 ms in a device's input ended. An Interest that has waited for no such gap counts from its
arrival, since a device keeps its calls on a link that carries bytes. A cut or a pause leaves a gap, so its delay still counts.

A higher age limit was rejected: no limit covers every upload, and expired outcomes need a low one.

**Cost.** One comparison for each frame, and 8 bytes for each connection. A device that leaves an edge router while its upload to it continues is not detected.

**Test.** `timestamp_omits_the_time_of_an_upload_unless_its_link_was_cut`.
