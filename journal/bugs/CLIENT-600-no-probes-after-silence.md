# CLIENT-600: After all nodes had been silent, a Go read stayed with a frozen node

**Found by:** The model that fixed STREAM-4 listed it as a cost of that fix, and a model that tested the fix held it against the promise that reads fail over. It was in no release.

**How it showed:** Three gateways were paused for 4 s, which is also how an outage of the client's own link looks. One froze 5 s after they had recovered, and a `ReplaceOrder` took 7.4 s. With 699c950e it took 0.9 s.

**Cause:** The client sent no probes for 30 s, whatever it saw meanwhile.

**Fix:** After any answer within 375 ms, a read that has waited 3 s probes again. The call then took 3.7 s.

**First attempt:** Ending the period at that answer gave 2.0 s. We replaced it when surges of first calls collapsed, but they also do without either change ([review-admission.md](../review-admission.md)).

**What remains:** If the node freezes before any request has had a quick answer, one read still waits for its timeout of 8 s.

**Test:** `TestQuickAnswerResumesTheProbes`.
