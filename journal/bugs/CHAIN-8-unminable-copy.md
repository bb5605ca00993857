# CHAIN-8: any account could stop all payouts

**Found by:** A model that tested 699c950e.

**How it showed:** A copy of a batch whose sender was emptied and refilled in each block stayed pending, and all relays waited for it (G4, P2).

**Cause:** A relay trusted any valid pending copy, without a time limit.

**Fix:** A relay yields only to a certified relay, for one height. A forged `resumeBatch` no longer makes a batch count as pending either.

**Cost:** See [evm-relay-certificates.md](../evm-relay-certificates.md).

**Test:** `TestRelayNeitherCancelsNorWaitsForAStranger`, `TestRelayYieldsToAnOperatorForOneHeight` and `TestForgedResumptionMakesNoBatchPending`. The earlier test in which other relays waited through four congested blocks now has one relay.
