# KNOWN-18: a filler can exclude a trader

**Found** in the journal. `known18_filler_excludes_deposit.py` shows it on a real replica: 400 COIN and 125 older accounts keep the transfer of an account with
1 COIN out of 40 blocks in a row.

**Cause.** Blocks are scarce and transactions are free. The ledger can rank senders only by coins, by the age of their accounts and by waiting time.

**No fix.** The claim was that a filler can buy any ranking. It holds for each of them:

| Ranking | How a filler wins it |
|---|---|
| Equal shares, or a lottery | Accounts cost 0.001 COIN, and 500 can be made in each block. |
| Balance and age, as today | The multiples in [ledger.md](../../docs/ledger.md#blocks) |
| Waiting time | The mempool holds 16 MiB, which is about 700 blocks of transfers. The filler's own backlog is the oldest, so every trader would wait behind it, also those who are included at once today. |
| A share by balance that accumulates | It would turn the exclusion of a deposit into a delay in proportion to the filler's coins. But the filler can accumulate too, and then exceed the multiples of L5 in single blocks. A filler that can exclude a cancel can also evict it from the mempool, where nothing accumulates. |

**Failed attempt.** The last one was built: a transaction's rank by balance was divided by the blocks that it had waited. The script's transfer then took 2 blocks.
But a filler with only 100 times the trader's coins, and a backlog of 30,000 transfers, then delayed a new one to 22 blocks, from 1 (one run each). That breaks L5.
The other rows are arguments. Only a fee makes a filler's cost grow with the time of the exclusion, and that is a feature.

**Tests.** The script is an expected failure. `TestFillerNeedsBothCoinsAndOlderAccountsToExcludeATrader` pins the multiples.

## Rotation

L5 needs nothing of a block's last eighth, which went to the oldest accounts. Half of it now gives small shares in the order of the accounts, from where the last block stopped.
Unlike waiting time, that does not depend on a backlog. It takes space only when step 3 has left senders without a small share. A prototype, against a filler with 60,000 times the trader's coins:

| Older busy accounts | 1,200 | 5,000 | 12,000 | 36,000 |
|---|---|---|---|---|
| The block that includes a cancel, which is resubmitted in each | 1 | 8 | 20 | 50 |

**Cost.** Under such a filler, the oldest accounts get a sixteenth of a block for larger transactions, instead of an eighth. One more pass in a congested block, which was not timed. A new leader starts the rotation anew.

**Open.** The script's deposit still stayed out of 40 blocks, because L5's bound for deposits uses all 500 slots: 375 by balance and 125 by age. Any slot for the rotation would lower one of them.
By reading, a filler with enough older accounts to fill the mempool with small shares can still evict a cancel in time.

**Changed tests.** The fillers of `isIncludedAgainstFiller` and `produceCongestedBlocks` have more accounts, so that the rotation does not include the trader and their assertions keep testing steps 2 and 3.
