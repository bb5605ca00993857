# OPS-700: after a restore, a handover made every running node forget the ledger's URLs

- **Found by:** a model that tested 5aca3725. **Promises:** L20, L21, G4.
- **How it showed:** The replicas had moved, and the ledger was restored at the new addresses. At the next handover all nodes adopted an empty list, and payouts stopped. After a move instead, they knew only the new replica.
- **Cause:** A restore makes the replicas those of a first start, which have no URL. `Discovery` replaced its URLs by those of each adopted list, however incomplete.
- **Fix:** While a listed voter has no URL, it keeps up to 10 earlier ones after the listed ones, also in `ledger-replicas.json`. Nodes, mirrors and archivers share that code.
- **Rejected, by reasoning:** Matching the replicas by address. The signature covers only the URLs, and a restored replica can have another address behind the same URL.
- **Cost:** Until every replica has announced a URL, a failover can try a removed one first. The same holds for a URL that a leaked key has announced; its blocks are still verified.
- **Test:** `TestDiscoveryKeepsEarlierURLsWhileAVoterHasNone`.
