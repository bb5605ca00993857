# SIGNER-2: In `fast`, price steps were 9 to 23 s late

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** Steps of the default feed came 39 to 53 s apart instead of 30.

**Cause:** A step is due at exactly one height, and only every fourth was checked.

**Fix:** Each regular check looks ahead to the next one. If a step lies between them, every block is checked. Reporting at the end of the interval instead would have delayed each step by up to three blocks.

**Tests:** `TestPriceStepsArePunctualInTheFastProfile` fails without the fix. The tester's script passes.
