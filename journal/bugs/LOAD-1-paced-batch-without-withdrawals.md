# LOAD-1: every fifth paced batch had no slot for withdrawals

- **Found by:** a model that traced the late payouts of a crash on 125 machines.
- **How it showed:** Of 1,210 payouts, 180 took 3 blocks instead of 2, and 20 took 5 after forks, where the promise is 4. The logs have no transfer counts, so this cause is inferred from the rule and its test.
- **Cause:** Deposits and withdrawals share 100 slots of a paced block. Every fifth block leaves all of them to deposits, whose demand is unknown, so withdrawals waited for the next batch.
- **Fix:** **A rule change, in version 6.** In such a block, withdrawals may take 50 of the refunds' slots, if an eviction of all open bids would still meet its deadline. Versions up to 5 keep their hashes.
- **Cost:** Up to 50 refunds of every fifth block come later. An eviction that would then pass two thirds of its deadline stops pacing, as before.
- **Tests:** `TestLateBatchLeavesNoBacklogAheadOfWithdrawals` and five cases of `TestRefundsLeaveSlotsWhileTheyEndInTwoThirdsOfTheDeadline` expected the longer wait, and now expect one block less. Their refunds end in the same block.
  Its gain in a network's latency was not measured.
  With 7 nodes, `refund-storm` and `crash` met the refund deadline. `refund-storm-forks` took 49 blocks, of which forks cost 9; its 20,000 refunds are not paced (KNOWN-3). 100 simulation seeds passed.
