# SIGNER-3: The scenario `quorum-loss` counted reserved slots as unfilled

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** After the outage, the blocks paid 500 four times and then 400 three times, and the scenario failed with `unfilled_block_count` 2.

**Cause:** A batch that is sealed for a later block while custody fills the blocks leaves 100 slots, because a later demand could not change it. The scenario's check and the manual lacked that rule.

**Fix:** The check was wrong, so `computeReserveMax` now allows the maximum after a full block that left sealed batches waiting. The manual states the rule.

**Tests:** The tester's script passes.
