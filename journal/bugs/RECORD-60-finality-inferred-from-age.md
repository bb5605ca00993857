# RECORD-60: a payment failed as safe to repeat and then executed

- **Found by:** a model that tested the API and both clients.
- **How it showed:** Two processes shared a key, and one took the sequence number of the other's payment. A fork moved that transaction to a higher
  block, and the payment failed. A second fork dropped the transaction, and a gateway delivered its copy of the payment. In two runs each, 17 of 281 failed Go
  calls and 9 of 257 failed TypeScript calls executed. This broke C1, C2, C4 and C9.
- **Cause:** Both clients took `sequence_consumed` as final once it was three blocks old. So did the no-op after `insufficient_funds`, `SettleTransaction`,
  and Go for `wrong_authority_version`. `SettleTransaction` also took a filler's first refusal as final.
- **Fix:**
  - A node sets `refusal.final` if the account's sequence number or authority version after its last final block excludes the transaction. Both clients
    require that field, from two nodes if they have two.
  - A `Sender` that uses the ledger directly reads the account at a head whose hash it knows, and waits until that block is final in its stream.
  - Halted nodes apply no block. If an unknown transaction has the number, `SettleTransaction` sends a no-op after it and waits until that is final.
  - `expired` and `unknown_anchor` also need a final block at the expiry or anchor height.
- **Result:** In the script that showed the bug, 0 of 126 failed Go calls and 0 of 71 failed TypeScript calls executed.
- **Cost:** Nodes of c6e7c95 and earlier lack the field, and no node sets it for an account beyond the 524,288 of its table. Such a conflict ends as unconfirmed,
  after 12 blocks in Go and 30 s in TypeScript. In Go that includes the ledger's `insufficient_funds`. A settlement on a halted exchange can use one more sequence number.
- **Tests:** `client/refusal_test.go`, `TestSettlementOnAHaltedExchangeWaitsForAnotherTransactionThatAForkDelayed`,
  `TestRefusalIsFinalOnlyWithTheBlockOfTheOtherTransaction`, and "a payment outlasts a conflict that forks move and then drop" in `failure-proof.test.ts`.
  They fail without the fix.
