# CLIENT-303: a refused closing payout was an invalid proof

**Found by:** A model that tested 699c950e.

**How it showed:** On geth, `waitForWithdrawal` threw `InvalidProof` for a closing payout that the token had refused, and again after its claim.

**Cause:** For a payout without a transaction, the client required a payment, and expected the batch in that payment's block.

**Fix:** It looks the batch up for its height. It verifies the payment in its own block, or searches the refusal from the batch's block on.

**Cost:** One read. A refusal more than 64 blocks after its batch is still unproved.

**Test:** The tester's script, which needs a closing on geth. The repository has no test of it.
