# A fork, from the leader to the traders

**Problem.** Forks were the whole miss of the crash: order p99 1.9 s and withdrawal p99 2.9 s ([time-breakdown.md](time-breakdown.md)). We expected to gain most by reusing the orphans' work.

## What cannot be reused

A fork shuffles the senders of each block, so matching has other results, and each state hash enters the next block. Only decoding repeats, which takes 1 ms of a block's 33 and is on another core already.
`BenchmarkFork` in `internal/core/replay` has the peak load in the largest state. On four cores it undoes two blocks in 12 ms, and applies the branch in 37, 32 and 32, against 33 for any block. Of a block, matching
is about half, trimming a fifth and the state hash a seventh. So a node's fork costs 3.4 blocks, where 3 is the limit, and the core was left alone.

## What a trace found instead

| Stage | Finding | Change | Gain by itself |
|---|---|---|---|
| The leader builds the branch | Twelve times a block's time, mostly in admitting every transaction again | Sized indexes, no second lookup of the sender, and one clear instead of removals | 44 to 19 ms in `BenchmarkFork` of `ledgersim`, in one run each on a busy machine, where a plain block also fell from 3.6 to 2.3. **In a network no gain showed:** 27 ms against 29. |
| Raft | The entry had three blocks. | It travels as a difference from the two entries that the connection carried before. | See [KNOWN-1](bugs/KNOWN-1-fork-of-full-blocks.md). |
| A follower | It replayed and synced the branch before it sent a block. | Only a fork with shards waits for the store. | Not timed alone |
| Differences | **They hardly worked with version 2 blocks.** A transaction was looked up together with its successor's length prefix. The tests had version 1, or equal sizes. | The prefix belongs to its own transaction. | A shuffled block of 243 kB: from 237 kB to under 27 |
| Each stream | Two differences and the head were encoded in turn. | All at once, and on the leader during the commit | Not timed alone |
| A gateway's forwarder and streams | At the first replacement, it revoked and resubmitted the second orphan's transactions. The ledger answered `sequence_consumed`, which costs a status query each. | It takes the fork as one change, and indexes the first blocks while the next are replayed. | No revocation and no resubmission of a transaction that the branch includes |
| Its outcome index | It copied every order event of a block. | It reads the events in place. The history copies them later. | 8.5 to 6 ms for every block |
| Its replay | Blocks of 15 ms took up to 400. | [Page faults](page-faults.md) are taken ahead. | See there. |

## Result

The crash with 12 signers and 4 gateways on a quiet 32-core machine, alternately. Milliseconds; the stages are medians over the forks of two blocks, from the head's timestamp.

    kaldera bench traders --profile fast --regions --signers 12 --gateway-count 4 --traders 8000 --traders-per-connection 4 --rate 15000 \
        --maker-rate 71000 --idle-orders 300000 --timeout 20s --duration 32s --fault crash --fault-at 2s

| | Before | After |
|---|---|---|
| The last gateway has decoded the head | 254, 273 | 192, 176 |
| It has the head's outcomes | 487, 526 | 389, 346 |
| The same for the next block, from its own timestamp | 285, 310 | 253, 206 |
| Order p99 | 730, 1,080 | 680, 640 |
| Withdrawal p99 | 1,510, 1,760 | 1,500, 1,430 |

The first run of each commit exceeded the limit of 120 s that we had set, and has no result. The runs met different forks, because building the state took different times. The second "before" had an election.
"After" also has faster ladders and trimming, which took a gateway's matching from 32 to 26 ms, and so explain about 20 ms of the head's gain. It lacks the changes to Raft and to the streams' encoding, and the early indexing.

## What stands in the way of the withdrawals

On 125 machines, with all changes but that to Raft, order p99 was 0.74 s and withdrawal p99 1.7 to 1.9 s. Of 1,210 payouts, 180 took 3 blocks, 51 took 4 and 20 took 5. That run's logs show why:

- The batch of a fork's first replacement reached the leader 404 to 470 ms after the head's timestamp, so the second block after the head paid it. The first would need 250, of which the commit alone takes 155 to 190.
  **So a withdrawal in the first of two orphans takes 4 blocks**, which is 1.3 to 1.5 s, and 0.1 more in region C. That is 2.5% of the withdrawals, so the p99 cannot fall much below 1.5 s.
- During a paced eviction each batch fills a block, and only two are sealed ahead. Withdrawals in the second orphan and in the head therefore take 4 blocks too, however fast the signers are.
- A second fork within four blocks adds one. So did every fifth paced batch, which had no slot for withdrawals; [rules version 6 changes that](bugs/LOAD-1-paced-batch-without-withdrawals.md).
- The signer that completes the threshold, the 70th of 75, needed about 140 to 160 ms for the undo and the first replacement, and 80 to 100 for each further block.

## Not built

| Option | Judgement |
|---|---|
| Do not resubmit the pending transactions after a fork | Tried, and dropped: a node promises that resubmission. It now concerns only those that the head lacks. |
| Start on the first replacement before the head has arrived | With regional shards the head follows within 10 to 20 ms. |
| Hash an intermediate block beside the next one's matching | It needs a copy of the changed leaves, for about 9 ms of a fork. |
| Allocate the event lists on another core | They take 2 ms of a block, by the profile. |
| Collect signatures during a block | A collector handles shares only between blocks, so a fork delays it by about half a block (computed). The controller reads the live state in each step. |
| Seal no refunds in a fork's replacements | Their small batches would fit one block, and the head's withdrawals would take 3 blocks. It changes the rules, and costs the refunds slots. |
