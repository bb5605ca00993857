# SIGNER-3: The scenario `quorum-loss` counted reserved slots as unfilled

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** After the outage, the blocks paid 500 four times and then 400 three times, and the scenario failed with `unfilled_block_count` 2.

**Cause:** A batch that is sealed for a later block while custody fills the blocks leaves 100 slots, because a later demand could not change it. The scenario's check and the manual lacked that rule.

**Fix:** The check was wrong, and the product is unchanged. The check now allows the maximum only in a block whose last payout was sealed in a full block before its parent, behind waiting batches. The manual states the rule.

**A failed attempt:** The first replacement allowed the maximum in all four blocks after any such full block, whichever block had sealed their batches. That was looser than the rule.

**Tests:** `TestBatchForALaterBlockMayReserveTheMaximum`. The tester's script passes.
