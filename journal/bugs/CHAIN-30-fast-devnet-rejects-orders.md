# CHAIN-30: a fast EVM devnet rejected every order

**Found by:** A model that tested the fixes of the EVM chain. The placement deadlines of rules version 6 caused it.

**How it showed:** On `kaldera devnet --evm --block-interval 250ms`, the chain's time was 40 s ahead of the clock after 60 blocks. From then on, each `kaldera order` ended with `placement_late`.

**Cause:** An EVM block's timestamp must exceed its parent's, in whole seconds. A client counts the deadline from its own clock.

**Fix:** Both clients omit the placement deadline if the chain id is that of the devnet, 1337, and the node reports an interval below a second. [CHAIN-50](CHAIN-50-fast-devnet-needs-switch.md) does the same for the switch's condition.
The chain id is part of each signature, so no node of another chain can cause that.

**Rejected, unbuilt:**

- Keeping the chain in step with the clock. geth refuses equal timestamps, and both verifiers read a height's time from the EVM block in seconds.
- Counting from a node's head. That node could then lengthen a deadline on any chain.
- Rules version 5 for such a devnet. It would no longer run the current rules.

**Cost:** Such a devnet does not reject late orders. As in 699c950e, an expiry or a dead-man switch ends early there.

**Test:** `TestOrderIsPlacedOnADevnetWhoseTimeIsAheadOfTheClock` on geth, and one test of the condition in each client.

**What remains:** Counting from the head only on such a devnet was weighed too, and not built. With blocks of 250 ms, a switch of 60 s would end after 15 s on the clock, so a client would also have to scale every period.
The only complete fix refuses intervals below a second, on which the tests of this module run. The test on geth holds the expected failure.
