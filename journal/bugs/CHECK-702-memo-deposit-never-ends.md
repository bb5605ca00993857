# CHECK-702: on an EVM chain, a deposit with a memo never ended at a node with an incomplete history

**Found by:** A model that tested the fix of [WALLET-3](WALLET-3-skipped-memo.md), which caused it. No release has it.

**How it showed:** Through a node with `api.trading_history = false`, `kaldera deposit --memo deposit` was unconfirmed after 60 s. Before that fix it took 12 s.

**Cause:** The Go client looked up only the id that the deposit has if its memo is skipped, and waited for a node to exclude it. A node that lacks any history never does.

**Fix:** It first looks up the id of the deposit as sent, as TypeScript does. The same deposit then took 13 s.

**Cost:** A second lookup for a deposit whose memo was skipped.

**Test:** `TestDepositWithAMemoIsFoundByANodeThatExcludesNoID`.
