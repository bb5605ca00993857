# KNOWN-1: a fork of two full blocks costs payouts another block

- **Found by:** the project's journal.
- **How it showed:** At 3 s and 100 Mbit/s, the batch of the fork's tip reached the ledger after 3.1 to 3.5 s.
- **Cause:** The replicas, and then the signers, move three full blocks in one interval, although they hold nearly all transactions of the first two.
- **Fix:** Partial. A signer's stream carries each replacement as a difference from the orphans, and the shards of the new head before those of the
  replacements. A signer that lacks an orphan uses the shards. The client asks for it with a query parameter, so older nodes and ledgers are unaffected.
- **Cost:** Each replica computes a difference once for each replacement, and a stream holds up to four recent blocks.
- **Test:** `TestReplacementArrivesAsADifferenceAndItsShardsFollowTheNewHead`, `TestDifferenceCompletesAReplacementOnlyWithItsOrphan`.
  The script `known1_fork_of_full_blocks.py` still showed the bug, until the second fix below.

Seconds until the batch of a fork's tip was admitted, with three gateways and three replicas. All processes shared four cores that other work
also used, so the runs are noisy. There are too few to give a precise gain.

| Signers | Before | With differences |
|---|---|---|
| 10 | 3.6, 3.8 | 2.3, 3.3 |
| 25 | 4.4, 4.2 | 3.9, 3.7, 3.9, 3.8; with the three blocks encoded in turn 4.7, 3.3, 3.8, 4.5, 4.3 |

Two costs remained:

- The Raft entry still has all three blocks, 12 MiB. The leader published it after 1.3 to 1.5 s, against 0.5 s for one block, and the slower follower after
  1.9 and 2.7 s. In the second case its signers left their streams as stalled, and so got no difference. A difference in the entry would save
  about 0.9 s. It was not built: a replica of c6e7c95 could not apply it during an upgrade, and an entry would no longer be readable without its orphans.
- From the publication on, the four cores were never idle. So these runs cannot show whether separate machines meet the 3 s.

## Second fix: the Raft entry

The leader sends a fork's entry as a difference from the two entries that the same connection has just carried. Only the transport changes, so the log stays readable alone, and a replica
of an older release gets the whole entry. The follower checks the rebuilt entry against its SHA-256. If that fails, it drops the append, and Raft sends it whole about a second later.
Differences of version 2 blocks also [failed to match](../fork-latency.md) reordered transactions of unequal sizes.

Seconds until the batch of each of the script's three fork tips was admitted, with 25 signers on a busy machine. Above 3.0 the payout is late.

| Code | Processors | Runs |
|---|---|---|
| 699c950e | Idle ones only | 4.1, 2.0, 3.1 |
| Without the difference in Raft | Idle ones only | 2.8, 2.1, 2.7 |
| With it | Idle ones only | 1.1, 1.4, **3.5** |
| With it | 16 of its own | 1.5, 1.3, 1.3; 1.2, 1.2, 1.4; 1.1, 1.2, 1.4 |

The leader now publishes a fork after 0.5 to 0.6 s. The late tip has no trace, so its cause is unknown; another network and a test suite ran beside it.
Three replicas, one of them 699c950e, also followed 15 forks of full blocks while each led in turn, and had equal blocks.

- **Tests:** `TestCommandThatRepeatsItsPredecessorsTravelsAsADifference`, `TestFollowersThatRebuildAWrongCommandGetTheWholeOne`, `TestForkCommandIsRebuiltFromTheTwoCommandsBeforeIt`.
