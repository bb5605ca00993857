# LEADS-3: A grant withdrew and then failed with "nothing was sent"

**Found by:** A model that followed earlier testers' leads.

**How it showed:** The gateway died between its two transactions.

**Cause:** One error described two transactions.

**Fix:** The grant's own transaction withdraws the minimum to the key.

**Cost:** The key receives the minimum withdrawal instead of one base unit.

**Tests:** `TestGrantWithAnEmptyWalletIsOneTransaction`.
