# Independent reviews of rules versions 2 and 3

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

## Version 3

A model that wrote none of it read every change to the state machine, the protocol, the price feed, co-signing and the audit.

### One quote could reverse the eviction order

An eviction ranked bids against the best bid and, in a KAL market, the best ask. Either could be one minimum order that ends a block,
with a dead-man switch that cancels it before the next block's operations. Nobody can take such a quote, so it costs nothing.
In each case below, 20 near bids and 20 bids at 1% of the price held equal value, and then KAL halved.

| Untakeable quote | Near bids that stayed | After the fix |
|---|---|---|
| An ask just above the distant bids of an idle KAL market | 5 of 20 | 20 |
| A bid at 500 times the price, in the near bids' market, which had no ask | 4 of 20 | 20 |

| Option | Judgement |
|---|---|
| Ignore the orders of the evicting block | Not built. A maker that requotes in every block has no older order, so near KAL bids would rank against the lagging reference price. |
| Keep every quote within a factor of 2 of the reference price | Not built. After a real fall of 90%, near KAL bids would rank at about 0.2. |
| Keep only the evicting block's quotes within that factor | Chosen. An older quote could be taken for a whole block. |

Such a quote can still halve the rank of a market's bids, or double that of an idle KAL market's. While custody is frozen or a market
is halted, older quotes cannot be taken either, and they count in full.

### What did not break

| Attempt | Result |
|---|---|
| Five scenarios recorded by each of 979d1d4 and 4d932fe, with evictions and rotations | The same 10 state hashes |
| 3,000 random dust patterns, with signatures 1 to 4 blocks late | Never more than 4 full blocks in a row |
| Version 1 to 3 directly, with forks that remove and restore the vote, and a snapshot after each block | Correct; now a test |
| 130 simulation seeds with the new ranking, 8 of them with an upgrade | All passed |
| Trimming, the feed's search, the order of leavers, posts and the audit, by reading | No counterexample |

These remain as designed:

- The activation drops an open market vote of version 2 that equals the rules in force, such as one against a scheduled halt. Its voters must vote again.
- Trimming goes by size and not by price. Keeping orders below 10 COIN out of one side takes about 135,000 orders of 10 COIN, which can all be distant.
- By the reserve's formula, a steady 450 withdrawals and 30 deposits a block leave 435 slots for withdrawals, so the queue grows although all would fit.

### Fault latencies against 4d932fe

Each pair ran side by side with `scenario run --lockstep`, once unless stated. The cells are the p99 and the maximum of withdrawals, in blocks.
The refunds of the three storms were equal in both.

| Scenario | Nodes | 4d932fe | Version 3 |
|---|---|---|---|
| `signer-rotation` (5 runs), `signer-rotation-forks` | 10 | 18, 18 | 18, **19** |
| `slow-30`; `slow-30-3x`; `slow-restart` | 10 | 3, 3; 7, 7; 10, 10 | The same |
| `peer-partition`; `split-forks`; `withheld-signatures` | 10 | 2, 2; 3, 3; 11, 11 | The same |
| `refund-storm-forks` | 10 | 50, 50 | The same |
| `slow-leave` | 20 | 1, 1 | The same |
| `refund-storm-slow` | 30 | 102, 102 | 101, 101 |
| `all-failures` | 30 | 53, 53 | 52, 52 |

The 2,000 transfers in flight of `signer-rotation` still take four blocks. Of the 1,000 behind them, the last 10 take a seventh block.
Paying 3,000 in six blocks fills all six, so a deposit would wait 6 blocks where 5 are allowed, and dust could repeat that burst without end.
No rule gives both, and the deposit's bound stays.

One of the five version 3 runs failed its expectations, at a load average above 130 on 32 cores: it had a second rotation during the hold.
The likely cause, from reading, is that `--lockstep` does not wait for posted signatures while a batch is in the mempool. One late post then
makes a paused signer's suspension due, under either version. 4d932fe had one rotation more than version 3 in `refund-storm-forks`.
With 10 nodes, `refund-storm-slow` and `all-failures` fail the same expectations under both; there the one slowest refund of `all-failures` took 51 blocks against 50.

### Changed expectations

| Change | As strict? |
|---|---|
| Tests of budgets, void orders and abstention run under version 2 | Yes. The assertions are unchanged, and version 3 has exact counterparts. |
| The reference model trims, and ranks evictions by the new rule | Yes. It still compares every order. |
| `TestPredictedMakersFollowPriorityAcrossLevels` checks one slot | Yes. The other result no longer exists. |
| `BenchmarkFullState` has only bids, and 87,381 operations a block | Yes. That is a full block, and each kind also runs with all switches due and with an eviction. |
| `signer-rotation` takes 7 blocks | Yes. Exactly 2,000 in the first four and 10 in the last leave exactly 10 slots unused between them. |
| Backlogs drain at 495 a block after four blocks | Yes. The counts are exact. |
| `unfilled_block_count` allows the reserve | Nearly. It allows the largest reserve of four blocks, which is exactly 5 without deposits. |
| Halt votes are separate operations | Yes. The one vote that became valid is replaced by three invalid ones. |
| A deposit may pass a transaction whose transfers do not fit; `TestPriorityAccountGoesFirst` | Yes. Each block's contents are exact, and a full batch still goes first. |
| Fillers get at least 30, 15 and 15 transactions instead of 18 each; operations count as 48 bytes | Yes, for the new policy. |
| A former key gets 2 transactions into a block instead of 4 | Looser, with reason: the reserve is an eighth of a block. The current key keeps 4, and the rest must follow in the next block. |
| A full mempool is within 5% below its bound instead of above | Stricter. |
| Simulation: version 2 may unseat by `bond_min`; checks start at the activation | Yes. Upgrading runs used to skip three checks altogether. |
| Simulation: a batch need not be in the mempool if a split's other branch holds its sequence number | Looser, with reason. It also applies to the older route and mempool checks, but only during a split. |

### One replay after a start from a snapshot

The verification of a fetched snapshot and the history's backfill each had a retry loop and a private state, so such a node read the
skipped blocks twice and held three states. Both now use `background.Replayer`. The verification passes its final blocks to the history,
whose own backfill waits and then restores only what is still missing. If the history does not take a block within 30 s, as on a full
disk, the verification continues alone, because it ends the node's trust in the signers.

The last phase of `scripts/bench-full-state` starts a node on two cores from a snapshot of 2,000,000 accounts with 8 trade keys each.
Refunds were paid meanwhile, but nobody traded. Each row is one run, at a load average of 20 to 35 on 32 cores.

| Change | Peak resident memory |
|---|---|
| Two replays | 6.36 GiB |
| One replay | 4.37 GiB |
| The same with a fixed `GOMEMLIMIT` of 3,900 MiB | 4.02 GiB |
| One replay, lists of trade keys without spare capacity, and a lower soft limit | **3.79 GiB** |

The collector alone could not help, because nearly all of the heap was live. A profile showed that `append` had left room for 14 keys in each
list of 8. The soft limit now allows a quarter of the live heap beyond 2.5 GiB, instead of a quarter of all of it. Those two changes were
measured only together. Full blocks during the replay were not measured, so G6 keeps its condition on a second copy.
