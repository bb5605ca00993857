# Independent reviews of rules version 2

## Problem

The review of version 1 overturned its trust model after 10,000 simulation seeds had passed. So models that wrote none of the code
looked for counterexamples to G1 to G6 under default settings. Each finding had a running reproduction with real replicas and the
ledger in one process. The simulation, with its new adversaries, had found none of them.

## Findings

| Breaks | Result | Outcome |
|---|---|---|
| Recovery | One trade-only key made every snapshot unreadable | Fixed |
| G4 | One deferred cancel made every node's history panic (second review) | Fixed. A panic outside settlement still ends the process. |
| G1 | A 60% coalition completed old expulsion or bond ballots, and emptied custody | Fixed: [ballots.md](ballots.md) |
| G1 | Weakened version 1 parameters survived activation | Fixed |
| G5 | 52% of the weight multiplied the limit by 1,000 through its feeds | Fixed: a rise needs the quorum |
| Votes | A 10% fee, feeds that stay fresh for 250 blocks and a queue of 10 million needed no notice | Fixed |
| G5 | Void orders shielded a false ask, in two ways; the price fell by 51 to 66% | Fixed. Obstruction can still keep the limit from following a fall, which now shows as a stale price: [price-feed.md](price-feed.md) |
| G5 | One free transaction displaced every bid, and so did bids across a block boundary | The first is fixed. The second now spares a market's best twelfth only: [displacement.md](displacement.md) |
| G5 | At a stale price, 7,600 COIN emptied the book | Fixed |
| G5 | Distant bids kept better ones out from another market, or by exhausting either of two budgets | Fixed |
| G6 | 130,000 idle tokens raised the minimum order to 128 coins | Fixed |
| G6 | One due switch made the feed scan every order; eviction had no stated cost | Fixed; stated |
| Audit | False violations of P1 and G3 | Fixed |
| Membership | 30% of the weight blocks every rotation by naming keys that it never runs | Open. That weight can stop payouts anyway. |
| G4 | With 6 suspended, 71 running nodes of 100 can fail to pay | G4 now names the active threshold |

The fixes of the first round caused or left four of these. No counterexample to G2, G3 or the proofs was found, mostly by reading.
The first review left out Raft replication, co-signing, the snapshot download and HTTP. The second reran its reproductions and
read most of those parts once, without fault runs. It left two concerns unconfirmed: one false small offer may exclude an honest
snapshot above 64 MiB, and one polling client can occupy the only slot for statements by replay.

## Changed fault tests

A model that did not write a change read it.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `quorum-loss` allows 2 rotations, not 0 | Yes: a suspension is due | Yes, with new checks of seats, returns and evictions |
| `signer_count` counts elected signers | Yes | Yes: three scenarios also require `suspended_count` 0 |
| `faults.jsonl` and two tests expected a partition or a slow restart to stall | Yes | Yes: they require the exact latency |
| `--lockstep` waits an interval without a connected threshold | Yes: posts need timers | Stricter: no block is extended, and a partition is no outage |
| `refund-storm-sell-off` uses standing asks | Yes: fills no longer count | The same counts and deadlines, on an easier workload |
| A storm cut to 3 batches, a slow node unslowed, no diverged signer, a follower healed late | No | They were looser, and were restored |
| Simulation relay deadline: 4 intervals instead of 2 after a link or process fault (1fa8a96, cd316db) | Yes. It allowed no time to replace a failed relay source, and G4 states no deadline. | Looser, with reason: only for 4 blocks after such a fault on any node. `docs/simulation.md` still says two intervals. |
| Simulation: a syncing node counts only if its head stops (da7c08c) | Yes. It required signatures from a node that must not sign yet. | Looser, with reason. A stuck node still counts, but one that advances without ever catching up does not. |
| `TestPlantedBugsAreFound`: 200 seeds instead of 20 (cd316db, da7c08c) | Partly. More fault kinds make each one rarer. | Looser, with reason: CI simulates 200 seeds. The new `rotation_before_refunds` uses a 90% coalition, so it does not show that CI's default mix finds that bug. |
| `TestStandingQuotesMoveThePrice`: a 5% rise takes 66 blocks instead of 65 (1e3c082) | Yes, since a rise now needs a quorum instead of the median. | Yes. The count is still exact, and the falls are unchanged. |
| `failover.test.ts` counts only `/v1/limit` (4306735) | Yes. It would count the new status probes as reads. | Yes. The counts are the same, and three tests add paused and slow nodes. |
| `paging.test.ts`: a page may exceed `limit` (4306735) | Yes. It required a page to end inside a block, so paging by time lost records. | Yes. Each item must appear once in both directions, only the boundary block may exceed `limit`, and `limit` alone stays exact. |
| `TestDamagedDatabaseIsRebuilt` rewritten; `TestLostTableIsRebuilt` and the write marker test deleted (3b7ec20) | Yes. They tested Pebble files that the history no longer has. | Yes. Ten cases instead of six cover logs, indexes, candles and the manifest, with the same final comparison. |
| `TestFullDiskStallsOnlyWrites` (3b7ec20, 3531706) | Only its fault injection, which used Pebble's file system. | **No.** It adds partial frames and a restart, but fails only log writes: index, candle and manifest writes succeed, where every write used to fail. |
| `TestPowerLossIsBackfilled` (3b7ec20) | Yes. It needed Pebble's in-memory file system. | Nearly: it erases pages of open logs at the same rates, and `TestCrashBeforeManifestCountsEachTradeOnce` adds an outdated manifest. It assumes that other files are synced, so it cannot detect a missing `fsync`. |
| `TestExpiredCandlesAreDeletedAndDisclosed` and the history model's outcome count | Yes. Candles now expire by file, and a checkpoint has no outcome. | Yes. Both comparisons are still exact. |
| Browser harness: waits for live nodes after each block, runs files in parallel, funds with `allowStalled`, and times out after 600 s instead of 180 s (3b5dbc8, 8e260d6) | Partly. It could produce blocks faster than nodes applied them, and deposits now refuse a stall. | Yes for the assertions: the timeout only detects a hang, and polls keep 60 s. Nodes no longer lag by chance. |
| Forked withdrawal in `faults.test.ts` expects "Not yet paid" (3b5dbc8) | Yes. The page now shows a withdrawal until it is paid. | Yes. The check for exactly one payment is unchanged, and a new test covers the old label. |
| Held custody in `trading.test.ts` accepts "Stalled" as well as "In a batch" (3b5dbc8) | Not shown. Every signer runs and the batch has missed no block, while a stall needs two missed blocks or a missing threshold. | **No.** "Stalled" also replaces "Queued", so an unsealed payout or a false stall passes, and no page test requires "In a batch". |
| `trading.test.ts` refuses `1,500` instead of `1,5` (3b5dbc8) | Yes. A decimal comma is now valid. | Yes. The ambiguous input is refused, and `text.test.ts` requires `1,5` to mean 1.5. |
| `payout-latency` excuses the 12 s before a node reports a lost ledger (4770aac) | Yes. The change to the relay may cost one block. | Looser, with reason. `posted-signatures` shares the exemption, so only `node-progress` and the `ledger-cut-off` scenario bound that period. |
| `payout-latency` counts no operator outside the authority as a peer (4770aac) | Yes. A suspended peer adds no weight to the threshold. | Looser, with reason: it also subtracts disconnected operators, because it uses only the peer count. `posted-signatures` still requires payment within two blocks. |
| `P1-limit` uses the elected set (4770aac) | Yes. Under rules version 2 a suspended signer's bond remains collateral. | Yes. Version 1 is checked as before, and new checks bound suspended weight at 10% and forbid a lower limit. |
| `TestSlowNodeKeepsSigningAfterItJumpsToASnapshot` (3531706) | Yes. The interim version ended the delay before the withdrawal. | Yes. The node must supply a required signature while exactly three blocks behind. |
| CI runs the storm with 40 batches; two diverged-signer tests run under version 2 (3531706) | The interim versions were too weak: 3 batches, and version 1 only. | Yes. The original workload and both cases are restored. |
| `TestElectionIsSafeUnderFailuresAndSettlesAfterThem` (3531706) | Yes. It took the cooldown from the code under test. | Stricter. The model computes the cooldown itself. |
| `TestFollowerBehindTheRetainedLogCopiesTheChain` (3531706) | Incomplete. It healed the partition only after the follower's timeout. | Stricter. It also heals without waiting, and checks the copied head. |
| Ledger replica tests suspend election and ping timeouts between faults (3531706) | Partly. They assumed a stable leader, but a starved core may cause a valid election. | **No.** Timeouts now apply only from a fault until a leader is found, and no replacement test runs them on a healthy set to detect a needless election or ping failure. |
| Rotation scenarios set `signers_min` to 24 with 25 nodes (aed395f) | Yes. It expected a departure that `signers_min` of 25 forbids. | Yes. No expectation changes, and other node counts are unaffected. |
| The audit keeps a ballot unless every valid order of a block's decisions voids it (4a60b8a) | Yes. It assumed an order that the rules do not use. | Yes with one possible order. With several, it can miss a later use of a void ballot. |

The three rows marked **No** were then made strict again: the history's saves in 5d9e627, which fails them at the rename; held custody in
4e9d2b2; and a healthy set's term in 3677436.
