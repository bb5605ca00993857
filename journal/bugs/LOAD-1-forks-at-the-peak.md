# LOAD-1: a fork at the peak delayed orders and withdrawals by seconds

- **Found by:** the project's runs on separate machines.
- **How it showed:** In the crash, order p99 was 1.9 s and withdrawal p99 2.9 s. Seconds without a fork had 0.7 to 0.9 s.
- **Causes:** A gateway revoked and resubmitted the transactions of the later orphans. Reordered version 2 blocks had almost no difference from their orphans, because of a misplaced length prefix.
  Raft carried all three blocks, and a follower replayed and synced them before it sent one. Page faults multiplied the time of a gateway's blocks.
- **Fix:** [fork-latency.md](../fork-latency.md) and [page-faults.md](../page-faults.md) have each change and its gain.
- **Cost:** A gateway's traders see a fork's first replacement only with its head, or after 1 s. An idle gateway uses up to 1 GiB more.
- **Tests:** `TestForkRevokesAndResubmitsOnlyTheTransactionsThatItDrops` and `TestDifferenceCopiesEveryTransactionOfAVersion2Block` failed without their fixes.
  `TestForkAsOneChangeEqualsAnIndexOfTheWinningChain` compares the outcomes with those of a straight replay. `TestOnlyAForkWithShardsWaitsForTheStore` covers the follower.
