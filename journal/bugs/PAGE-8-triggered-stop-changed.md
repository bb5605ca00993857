# PAGE-8: a change made a triggered order a stop again

**Found by:** A model that tested 699c950e.

**How it showed:** A stop triggered and partly filled while its dialog was open. Confirming took the live order out of the book.

**Cause:** The dialog kept the order as it was at its opening, and the exchange lets an amendment add a trigger price.

**Fix:** The dialog follows the order, names its market, side and remainder, and refuses once it has triggered or closed. It reads the order again just before signing.

**Cost:** One read. Before rules version 6, which rejects such an amendment, a stop that triggers between that read and the amendment's block is still changed.

**Test:** "the dialog of a stop names the order ..." in `web/e2e/stops.test.ts`.
