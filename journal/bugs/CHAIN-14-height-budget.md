# CHAIN-14: 19 million gas a height made the price stale

**Found by:** A model that tested 699c950e.

**How it showed:** A contract posted one signed transaction that did not fit 20,000 times from memory. Every later bundle of the height was skipped, heartbeats included (G5).

**Cause:** Derivation counted a signature before it checked the byte budgets, and signers had no reserve.

**Fix:** Version 2 of a deployment checks the budgets first, and continues a bundle past an exhausted one. Each seat has 8 KiB and 16 signatures, which only a valid signature spends.
The genesis selects the version, because a deriver knows no vote.

**Cost:** Traders have 8 KiB less for each seat, which is a quarter at 128 seats. Forgeries in a signer's name are bounded only by the gas of their logs.

**Open:** An exchange whose genesis has rules version 5 keeps the old derivation, and the bug. Activating the new one there needs a marker in a custody batch, which was not built.

**Test:** `TestRepeatedTransactionThatDoesNotFitSpendsNoSignatures`, under both versions, and `TestNeitherFillersNorForgersTakeTheReserveOfASeat`.
