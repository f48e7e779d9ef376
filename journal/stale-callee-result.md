# A parent got an earlier run's reply

**Found by** an independent tester (a model). A worker called through python-ndn, and one run ended with its call pending. The next
run was bound to the callee's canary and made the same call. 13 of 20 results were saved with the other version's output.

**Cause.** A stock client matches Data by name, and the version travels in the envelope. The gateway relayed the ended run's Data.

**Fix.** When a run ends with a stock client's call pending, the gateway replaces its connection to the edge router, and keeps the
function's. No old result or failure can then arrive, and the call is abandoned, which such a client could not request. The gateway also
discards Data that matches no pending call's version.

**Rejected.** A PIT token of the gateway's own. An edge router takes a stock client with tokens for a forwarder, and would have
answered results over 8,800 bytes with `too-large`.

**Cost.** One handshake after such a run, not measured. No format changes. A reply that was delivered during its own run, but that the
client reads only in the next, cannot be recalled.

**Test.** `a_stock_client_gets_no_reply_to_an_earlier_runs_call` in `crates/nearfield-worker/tests/gateway`. The tester's case gives 0 of 20.
