# CLIENT-81: `tx settle` and `tx submit` reported an executed bond as a rejection

**Found by:** A model that tested the clients on real processes.

**How it showed:** Another owner registered the signing key first. Both commands failed with `key_in_use`, which is safe to repeat, although 5,000 KAL were bonded.

**Cause:** Only `operator bond` checked whether the bond had been applied.

**Fix:** `printReceipt`, through which every signing command reports, gives `partially_executed` for a rejection beside an applied bond.

**Cost:** None.

**Test:** `TestSettledBondWithARejectedKeyIsPartiallyExecuted` fails without the fix. The tester's script passed in one run.
