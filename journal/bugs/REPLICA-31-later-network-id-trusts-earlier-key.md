# REPLICA-31: in TypeScript, the network id of the third key trusted the second

**Found by:** A model that tested the fixes of 699c950e, by reading and with a unit test. The release has the bug too.

**How it showed:** A client with the id that is published after a second handover accepted headers of the second key, once it had seen any later header. docs/receipts.md says that with such an id no earlier key proves a payment.

**Cause:** `selectProducerKey` verified none of the handovers that it knew to be final, and so never noticed that they do not start at the trusted key. Go verifies them.

**Fix:** Unless the trusted key vouches for the first handover, it must have signed it.

**Cost:** After a handover, a client with the first key's id checks two signatures for each header instead of one.

**Test:** "the network id of the third key does not trust the second" in `handover.test.ts`.
