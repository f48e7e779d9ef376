# A merged request uploads bytes during another device's slow upload

**Found by** a reviewer (a model). The manual promises that a merged or stored request uploads no input above 256 KiB. The
[fix for slow uploaders](slow-uploader-delays-merged-call.md) broke that, and the sentence had been given an exception. The
sentence is restored, and the gap is a known issue.

**Cause.** While an upload averages under 20 Mbit/s, each merged device is asked for a sample of 64 KiB, and one that is twice as fast
sends the rest. Under 2 Mbit/s, a device in another zone may send its whole input. Stored requests upload nothing, as promised.

**Not fixed.** A fast device's call can end before a slow upload does only if the fast device sends the bytes, so the promise and
that fix exclude each other. Two narrower rules were rejected by analysis, and neither keeps the promise.

| Rule | Why not |
|---|---|
| Take over only if the upload would miss the merged call's deadline | The fast device waits for almost its whole deadline, which is the earlier bug. |
| Measure the link with padding | It costs a metered uplink the same bytes, and needs a new message in every client. |

**Test.** `known_issues::merged_requests_upload_nothing_during_a_slow_upload`, an expected failure.
