# CORE-11: deposit refunds ignored the payout queue's bound once an account cost a fee

- **Found by:** a model that tested the core.
- **How it showed:** With three quarters of `accounts_max` in use and a full queue, a sender without an account added 100 refunds in one transaction.
- **Cause:** `applyDeposit` credited instead of refunding only if the account was free.
- **Fix:** Rules version 4 credits the deposit less the opening fee.
- **Cost:** That sender pays the fee, as for any first deposit.
- **Test:** `TestFullPayoutQueueCreditsADepositThatPaysTheOpeningFee`, which runs both versions. The last case of `deposit_bounds.txt` expected the second refund.
- **Open:** A deposit that cannot pay the fee is still refunded past the bound. The exchange cannot refuse a ledger transfer, and P3 forbids keeping it. So each new sender
  needs a record, in the accounts or in the queue, and no rule can bound both. Merging one sender's refunds would not help, because ledger addresses are free.
  The state then grows by at most 500 payouts a block, and only while custody pays fewer.
  Waiving the fee instead would let whoever fills the queue open every remaining account for one base unit each, and would still leave refunds unbounded at `accounts_max`.

**No encoding bounds it either.** During a stall of n blocks, 500 n distinct senders can each deposit one base unit. By P3, each set of senders needs other credits or refunds
than any other set. A node that loads a snapshot derives those from the state alone, so each set needs its own state, and the state grows with n.
Only a ledger that lets custody refuse a transfer, or a state machine that reads old blocks, avoids that.

**Late refunds make the other choice.** From a closing's `paying` stage on, the queue is [bounded and loses dust](LAST-721-late-dust-on-an-evm-chain.md). An open exchange cannot do that, because P3 has no such condition before then.

**A closed account does not help.** The ledger can now refuse transfers to an account, but that takes a custody transaction. While a threshold signs one, a full queue pays at least 400 in a block and gains at most 100, so it shrinks anyway.
Merging each sender's refunds would now be bounded by the ledger's `--accounts-max`. That is millions of records, no bound on an EVM chain, and each deposit would lose the payout id that its receipt proves.
