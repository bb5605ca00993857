# PEERS-7: 0.5 COIN grew the ledger's state by 2.6 MB a block

**Found** by a model that tested peers. 500 accounts in each block set 128 keys and passed their dust on.

**Cause.** Authorities and accounts are free and permanent.

**Fix.** From 1,000,000 stored keys, a block adds at most 255 for ordinary accounts, which is 10 KB. The first fix refused larger authorities
instead, and caused OPS-33. Its lower threshold of 250,000 for accounts without a balance also stopped LEDGER-12's script in its set-up.

**Cost.** Someone who fills the limit delays the ordinary accounts that enlarge their authorities.

**Tests.** `TestFullLedgerAddsFewKeysInEachBlockAndRefusesNoAuthority`.

**The total bound.** Each block could also create 500 accounts: 1,000,000 in 2,000 blocks raised a replica's peak memory from 184 to 726 MiB. `--accounts-max` now refuses
what enlarges the state, including a withdrawal that names a new address, because custody's payout cannot be refused. It is mempool policy, so every stored chain replays.
Its test is `TestOnlyCustodyEnlargesAFullStateWhichStillReplays`. At the maximum, a custody account without priority waits for the operator too.

**Still open.** A stranger can use up the maximum, and lock new traders out until the operator raises it; `peers7_unbounded_accounts.py` now shows that. Before, the same traffic ended every replica, and with it
withdrawals. A price that rises with the count does not help, because coins can be passed on and used again. An empty account cannot be deleted, since its sequence numbers prevent
replays. A remedy needs a fee or a locked reserve.

**Failed attempt.** A prototype kept the accounts and their index in mapped files, which the kernel can evict. At 3,300,000 accounts, anonymous memory was 436 MiB instead of 2,389,
beside 660 MiB of file pages. It still grew by 94 bytes for each account, presumably because a snapshot is encoded and stored as one buffer. So that is no bound.
One also needs streamed snapshots and authorities on disk. That is possible without a rule change, and was not built.
