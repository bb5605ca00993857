# REPLICA-30: a leaked first key could make itself the producer again

**Found by:** A model that tested the fixes of 699c950e. The release has the bug too.

**How it showed:** After a final handover, a header by the first key had the real handovers and one more, unsigned, back to that key. Posted to a resuming ledger, it blocked the resume with an invented block 1,000,000 (L21). Nodes, mirrors and both clients verify headers by the same rule.

**Cause:** A trusted key vouches for every handover up to one to itself, so that a later key can be a network id. That also skipped the forged handover. The fix of REPLICA-6 checked for this only in a sequence that differs from the known one.

**Fix:** Once a handover is final, every later one must be signed in turn, starting with the present key. `ProducerKeys.SelectKey` and TypeScript's `selectProducerKey` check that.

**Cost:** One more signature check for a header whose handover is not final yet.

**Tests:** `TestRetiredKeyCannotAppendAHandoverToItself`, and "retired key 0 cannot append a handover to itself" in `handover.test.ts`.
