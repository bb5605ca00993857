# LEDGER-21: silent URLs keep a signer from stopping an outdated ledger

- **Found by:** a model that tested the fixes of the ledger.
- **How it showed:** With three silent entries in `ledger.urls`, a final block was signed again beside a running signer (G8).
- **Cause:** The node showed its heads to one URL at a time, 4 s each, and the ledger waits 10 s.
- **Fix:** It shows them to all URLs at once.
- **Cost:** While no block arrives, each endpoint gets up to one request a second from each node.
- **Test:** `TestSilentEndpointsDelayNoOther`.
