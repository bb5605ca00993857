# OPS-131: `audit --node` was silent about final blocks that the ledger lacks

- **Found by:** a model that tested the operators' tools, as a lead.
- **How it showed:** In a unit test, a node with final height 50 counted as checked against a ledger of height 4.
- **Cause:** The audit compared up to the lower of the two heights.
- **Fix:** It reads the ledger's height again, and lists such a node as not checked, with both heights. That is no violation, because `--ledger` may name a lagging mirror.
- **Test:** `TestNodeWithFinalBlocksThatTheLedgerLacksIsListed`.
