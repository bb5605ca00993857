# CLIENT-61: `balance` and `lookup` failed while the ledger was down

**Found by:** A model that tested the clients.

**How it showed:** With the ledger killed, `kaldera balance` and `kaldera lookup ADDRESS` exited with "no node is available". cli.md promises the newest answer with a warning.

**Cause:** `GetHoldings` failed with its second read, of the wallet. A stale node passes that one to the ledger, because clients sign with its sequence numbers.

**Fix:** After `ledger_unavailable`, the result has the exchange's balances, no wallet, and the stale mark. The CLI prints `unknown`.
`reserves` and the lookup of an unknown transaction still fail: only the ledger has their answers, and api.md documents the 502.

**Cost:** A caller of `GetHoldings` can get a nil `LedgerBalances` where it got an error.

**Test:** `TestHoldingsAreStaleAndOmitTheWalletWhileTheLedgerIsDown`, which fails without the fix.
