# WEB-90: a raw, resumed or offline dead-man switch succeeded although it protects no order

**Found by:** A model that looked for CLIENT-82 in the TypeScript client.

**How it showed:** A trade-only key that had a balance and named no account set the switch with `submitOperations`, `resumeSubmission` or `submitTransactionFile`, and the submission's waits resolved (C16).

**Cause:** Only `cancelAllOrdersAfter` checked whether the address was unused, and it ignored the refusal of a backfilling node.

**Fix:** `AccountClient.checkSwitch` is the one check, and the waits of these submissions run it. `history_unavailable` counts as unused, as in Go. If the transaction has other operations too, the error is a plain `KalderaError`, because `PermissionDenied` means that a call is safe to repeat.

**Cost:** One more read for each wait on such a switch, until a node has confirmed that the address is in use.

**Limit:** It left the gaps of WEB-97 and WEB-98.

**Test:** "a trade-only key's ... switch fails unless it names the account" in `e2e/client.test.ts`, and "a dead-man switch whose usage read is refused ..." in `client/test/trading.test.ts`. Both fail without the fix.
