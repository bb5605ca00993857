# The promise check's lifecycle workload

**Problem.** The record had only the Go client, and none of the operators' procedures. Of listing, closing, substitutes, handovers, changes of replicas, restores, stop triggers, relay fees and the connector, it checked only stop triggers.

**Options.** Adding events to `standard` would have changed what each known seed does. So `run-local lifecycle` is a workload of its own, with the same traders and every existing check.
The CLI and the TypeScript client write ordinary requests, which the checks for money and calls then cover unchanged; `other-clients` only adds whether the reported ending was true.
The connector chooses its own order ids, so each of its orders has a unique quantity.

**What the existing checks needed.**

- An operator's seat is found by any key that its owner has named.
- A no-op may have a nonce, and so does the last operation of a TypeScript transaction.
- From the start of a closing, the assets' totals and the queue's length are not compared, because no stream shows the operators' fees and bonds. `closing` checks their payouts instead.
- A restored ledger lists none of its earlier forks. The first run with a restore therefore reported 21 lost blocks and 35 wrong statuses. Those forks now come from the branch numbers in the block streams.

**Runs.** With the final checks, the seeds 2656455408 (9 traders, 90 s) and 3377387526 (the defaults) passed.

**The operators' payouts.** `closing` first bounded only their sum from above, so an underpaid operator passed. Each must now get exactly the `earned_fees` that the nodes report after the closing, and its share of the rest of the traders' fees.
A node could misreport both consistently, so each operator's earned and missed fees must also reach its weight's share, less one unit for each distribution. A model of each distribution would need every seat's health in every block.
Seed 1750767431 (9 traders, 90 s) passes that, and is the tests' record.

**Left out.** Relay fees need a day's notice on the EVM devnet, and no stream shows them, so the balances would need a model of their own. The closing follows the last request, and nobody trades the listed token.
