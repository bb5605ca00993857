# Statements and reserves

**Problem.** A statement needs an account's balances at two past times, and the state has only the current ones. It must also work
for a year that the history has pruned, although anybody may ask and a replay of a year takes about an hour.

| Option | Verdict |
|---|---|
| Store each changed balance with each block | Not built. It reads the state on the block's goroutine, and adds two records for each fill |
| Always replay | Not built. Yesterday's statement would take as long as the whole chain |
| Replay only in the CLI | Not built. The page and TypeScript would have no old statements |
| **Subtract the movements from the current balances; replay where they are pruned** | Chosen |

A statement from the history reconciles by construction, so that proves nothing. The replay reads both balances from its state and
fails if the rows do not add up, and a test requires both methods to give the same rows. Bonds, released bonds and claimed fees had
no events, so they were added.

**Bounds.** A node reads one statement and replays one at a time. Both wait for settlement before each page or block. A replay ends 35 s
after its last request. Somebody can therefore keep a node's one replay busy, which sends others to another node and costs one more
copy of the state. A replay always starts at genesis, since a node keeps only recent snapshots.

With a million traders, on two cores of a busy machine at 30,000 operations a block (89ee9bb, 50 requests each, 56 blocks of history):

| Route | Median, ms | Slowest, ms |
|---|---|---|
| Statement of 1,121 rows | 5.6 | 15.4 |
| 100 open orders with details | 3.8 | 9.2 |
| 100 closed orders with details | 4.7 | 10.6 |
| 100 fills of a period | 1.6 | 6.8 |
| Controls | 0.4 | 2.0 |
| Reserves, cached for each block | 0.5 | 213 |

**Reserves** take the debts from the replay and the coins from the ledger, at the same height. If the two differ, the node first checks that
the ledger still has its block, so a fork shows no false shortfall. The cheapest coalition is a knapsack problem. The report gives the larger of two
lower bounds, by weight and by member count. By weight alone, five equal signers would forfeit 3.5 bonds instead of 4.
