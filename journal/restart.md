# Restarting a slow signer

## Problem

A restarted node signed only once it had reached the ledger's head. One that was slower than the ledger never did, so payouts
stopped when 30 of 100 restarted while slow.

## Options

Worst latency in `kaldera scenario run slow-restart --nodes 40`, one run each: 12 nodes restart in block 12 and need 1.5 intervals a
block. The target is 10.

| Option | Blocks |
|---|---|
| Sign from the producer-signed height seen at the start (b334fea, 1 s blocks) | 19 |
| The same, with resume points (9b8bf4e, 500 ms blocks) | 7 |

We had expected the first to suffice, and a replica test agreed with 6, but only because it restarted in block 5. The node must
also replay everything since its last snapshot, slowly, and that can be 1,000 blocks.

## Choice

A resume point is a private snapshot of every second block.

- It is a new, unsynced file that the next one removes, so it need not reach the disk. Losing it costs only time. We did not measure the writes.
- Saving takes at most 2% of the time while one save takes under 2.4 s. None is taken of a block above 5,000 operations, where the
  processor is scarce and regular snapshots are frequent. A slow node that restarts under such load, or without its disk, can miss the target.
- A restart loads it only if 200 ms of replay cover less than a tenth of the way. A fast replay also restores the history, the
  stream window and the price feed, which a jump does not.

More frequent regular snapshots would need a sync and a certificate each.
