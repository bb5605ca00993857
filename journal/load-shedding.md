# Settlement first

**Problem.** With 35 of 100 nodes running 2% of the time at 30,000 operations a block, payouts took 16 blocks. Such a node has 60 ms
for each block, and history, snapshots and requests competed for them as equals.

| Option | Verdict |
|---|---|
| Lower the threads' priority | Not built. A slowed thread still holds one of two Go processors, and a quota counts its time all the same |
| Sleep half of the time, as the backfill did | Removed. It slowed every rebuild, and gave way to nothing in particular |
| Shed only while behind | Not enough alone: a starved node would catch up, start its backlog and fall behind again |
| **A gate that closes during a block, through a backlog, and while starved** | Chosen |

A probe sleeps for a random 75 to 225 ms. It is denied if it wakes 30 ms late although the process used under a quarter of a core, which
tells a throttle from the node's own load. Four denials in eight mean starvation, so one pause does not. The same probe makes answers stale
after a pause, until a new query has shown the ledger's height. Skipped blocks wait in memory, and beyond about 80 MB a replay restores them.

## Result

`scripts/bench-node DIRECTORY BINARY throttled_lag` runs a node on two cores for 20 ms of each second. Blocks behind the ledger, every 3 s:

| Machine | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Busy | 5d85ba9 without the gate | 1 1 2 2 3 3 4 4 | 1 1 1 1 2 2 2 | 1 1 2 2 3 4 4 |
| Busy, alternating with those | 5d85ba9 | Lost: the shell hung up on the node | 1 1 1 1 1 0 0 1 | 1 1 1 1 1 1 1 1 |
| Quiet | 89ee9bb | 1 1 2 2 2 3 2 | 0 1 2 2 2 1 | 1 1 1 1 2 1 |

**The target of 2 blocks is not met reliably.** These runs are short. Five runs of 57 to 75 s on the busy machine ended 6 to 11 blocks behind.
A profile of one showed no history, snapshot or request among its costs: applying took 61%, and hashing and decoding most of the rest. Applying
takes about 30 ms on a quiet core and 60 to 90 ms when the memory is contended, and a burst three times that. So the floor is the replay itself,
at half to all of the 60 ms. Shedding more cannot help.

On a devnet, a node throttled with periods of 100 ms and of 1 s stayed at the head, left its history 57 and 45 blocks behind, and had it complete 3 s later.

A comparison on the quiet machine was discarded: the script had selected the chain's empty last blocks. It now prints each block's size.
