# TOOL-32: `genesis verify` accepted a genesis that omitted coins

- **Found by:** a model that tested the fix of [TOOL-10](TOOL-10-genesis-verify-skips-custody.md), of which it is the rest. **Promises:** O3.
- **How it showed:** With custody's record pruned, a genesis without a holder's 500 COIN passed. Before the pruning it was refused.
- **Cause:** The search of the blocks ended once the coins of the genesis were covered.
- **Fix:** It reads every block up to the start.
- **Cost:** `genesis verify`, `export` and `create-accounts` read those blocks from the archive, if custody has no priority and the start block is pruned.
- **Test:** `TestVerifyRefusesAGenesisThatOmitsAPrunedTransfer`.
