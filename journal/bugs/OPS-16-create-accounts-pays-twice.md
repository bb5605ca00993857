# OPS-16: a repeated `create-accounts` paid holders twice

**Found by** a model that tested the operators' tools. **Promises:** O2.

**How it showed.** Repeated just after an interruption, the command paid 1,010 holders a second base unit.

**Cause.** The first run's transfers were still in the mempool, so their recipients had no account yet.

**Fix.** Before it lists missing accounts, a launch command waits for the funding key's pending transfers. That costs the blocks that they need.
That wait cannot see a transfer in transit, which was paid again if it arrived between the listing and the submission. So the transfers now take the sequence numbers from before the listing.
Only one transaction executes under each number. After such a refusal the command lists again, up to 10 times in a row without a new account.

A second model showed that another transfer of the funding key shifted the second run's transactions against the first's, so 5 holders were still paid twice.
The command now sends each transaction once the ledger has the previous one. At most one is then in transit, and none follows a refusal.

A third model showed a regression of 4ca7b2a0: one transfer of the funding key during each listing made all 10 attempts fail. The error could also deny that accounts had been created.
After a refusal the command now lists and pays a quarter as many holders, at least 80, and doubles that number after a success. The error has no count, and its hint says that accounts may exist.
`TestCreateAccountsListsFewerHoldersIfTheFundingKeySendsATransferDuringEachLongListing` fails without that change. A version with 240 holders once took over 20 s under the race detector, for an unknown reason; 120 runs of this one took at most 2.6 s. [OPS-260](OPS-260-create-accounts-with-a-busy-funding-key.md) is the rest, and its fix later replaced these batches and their test.

**Cost.** Each batch waits for finality. A transfer during each of 10 consecutive listings still ends the command, which can be repeated. Two round trips for every 5 holders. By calculation, the command fills the blocks only up to a round-trip time of 15 ms.
A transaction in transit still pays its one base unit to a holder whose account somebody else has created since.

**Test.** `TestRepeatedCreateAccountsAwaitsThePaymentsOfAnInterruptedRun`, `TestRepeatedCreateAccountsPaysNoHolderOfATransferInTransit` and
`TestRepeatedCreateAccountsPaysNoHolderTwiceAfterAnotherTransferOfTheFundingKey` failed before their fixes.
