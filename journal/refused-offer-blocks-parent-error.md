# A refused offer of a blob kept a parent's error from being saved

**Found by** an independent tester (a model). A parent with a referenced input sent one 20 kB blob to two callees, and raised the
second one's error. 5 of 5 requests were still `unavailable` after 20 runs.

**Cause.** A native client only offers a blob that it has sent recently, and an edge router keeps no input of such a parent. It asks for the
blob with `missing-blob`, which the client answers by itself. The gateway took that for a failure that the function had seen.

**Fix.** The first `missing-blob` to an Interest with an offer leaves the call open, and the reply to the upload settles it. The client's
progress timeout starts with the offer, so that reply must come within 2 s of the offer.

**Cost.** After a refused offer and a slower callee, the parent's error is saved by the next run, which gets the callee's outcome at once.

**Tests.** The two `a_refused_offer_…` tests in `crates/nearfield-worker/tests/gateway`.
