# CLIENT-11: One node caused a double payment, or disabled a Trader

**Found by:** A model that tested the trader's write path.

**How it showed:** A node reported a paid withdrawal as rejected, or added 10^9 to an outcome's height.

**Cause:** Both were believed, and the observed height never falls.

**Fix:** A second node confirms a payment (KNOWN-13). A height over 20 blocks ahead of the clock is compared with every node's status before it is adopted. Lowering it afterwards was rejected, because reads could then go back.

**Cost:** One status request to each node for such a jump.

**Tests:** `TestOneNodeCannotMisreportAPayment`, `TestHeightThatOtherNodesContradictIsNotAdopted`.
