# The state hash

## Problem

Every node publishes a hash of the whole state after every block, before it signs. A million accounts and a million
orders encode to 62 MB; encoding alone takes about 90 ms, three times a whole large block. The hash must cost only what
changed, and be the same after a restart, a snapshot or a rollback.

## Design

Accounts and orders are dense arrays of slots, and a Merkle tree over each array stores only hashes. A trie keyed by
address would be canonical by construction, but has pointers, a less balanced shape and a second index to maintain. We
did not build one. An array needs three rules instead:

| Rule | Without it |
|---|---|
| A new order takes the lowest empty slot. | A free list would be state that must be hashed and stored. |
| The root ignores empty slots at the end. | A node that saw an orphaned block would keep a longer array and differ. |
| A snapshot holds only hashed fields. Holds, levels, lists and totals are rebuilt. | A hostile snapshot with the right hash could carry a wrong index. |

`TestStateHashCoversEveryBitOfASnapshot` flips each bit of a snapshot, and every property test restores a snapshot after
every block, which recomputes the hash from scratch.

## Layout

Hashing several slots into one bucket saves levels and memory, but encodes clean neighbours again. Thousands of
operations a second on two cores, in three alternating runs; [replay-pipeline.md](replay-pipeline.md) has the method
(series A). The layouts are the two constants in `internal/merkle/tree.go` at c155bc9.

| Slots a bucket | Children a node | Runs | Median | Peak MiB |
|---|---|---|---|---|
| 1 | 2 | 699, 700, 709 | 700 | 1,011 to 1,064 |
| 4 | 2 | 830, 763, 737 | 763 | 873 to 898 |
| 2 | 5 | 791, 735, 877 | 791 | 852 to 895 |
| **4** | **4** | 855, 985, 822 | 855 | 853 to 875 |
| 5 | 5 | 1,041, 888, 862 | 888 | 862 to 875 |
| 8 | 8 | 1,006, 946, 920 | 946 | 858 to 862 |

The textbook binary tree is clearly the slowest. The last three overlap, and 8 by 8 may be better on this workload. We
kept 4 by 4 because an ordinary block changes few, scattered slots, and a lone path through 40,000 accounts then takes
24 SHA-256 compressions against 30 (counted, not timed).

## Speed

| Change | Its own effect |
|---|---|
| Each level on all cores (d78f850) | Without it: 726, 726, 811, against 855, 985, 822. |
| Prefetch of leaves and children (67b7e2d) | Without it: 850, 947, 807. Slower in each round, but within the noise. |
| Accounts, orders, outbox and registry side by side (fa50d41) | A Kaldera day took 11.36, 10.73, 10.83, 10.70 s, against 9.59, 10.90, 10.38, 9.75 s without. Removed in 906232c. |

We expected the last change to save about 25 of a block's 330 µs. It lost about as much, presumably in waking the second
core. A level is divided among cores only from 384 dirty nodes.

The large workload needs 1.37 SHA-256 calls with 3.7 compressions for each operation, about 310 ns of CPU time. Hashing
two messages at once in assembly might halve that. We did not want our own SHA-256 in a system that holds money.

## Snapshots at a million accounts and orders

`go test ./internal/replay -run '^$' -bench MillionOrders -benchtime 5x` on two cores, three runs at a919279:

| Step | Time |
|---|---|
| Capture, which needs the state, into pages that all fault | 60, 63, 69 ms |
| Encode, on any goroutine | 86, 89, 125 ms |
| Restore, with the hash from scratch | 1.40, 1.55, 1.55 s |

The first capture copied 180 MB of whole records on one core (136 ms, on an overloaded machine). Since 5c7f0e0 it copies
116 MB of hashed fields on all cores. We rejected copy-on-write chunks on paper: one large block touches nearly every
chunk, so the same copy would move into the next block, ahead of its signatures. Since 4256dcc the capture copies no
records; see [snapshots.md](snapshots.md).
