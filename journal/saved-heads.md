# When a node saves its heads

## Problem

A node saved its newest headers once a second. At 3 s that is 5 s before their block becomes final. At 250 ms a block is final after 0.5 s, so a node that crashed
could report a head below a block that had been final for it, and so support a ledger that had lost that block. The invariant had been implicit: **the saved head reaches the final block.**

| Option | Result |
|---|---|
| Sync before signing | Rejected: a stalled disk would stop payouts. Commits on a shared disk have stalled for 13 s. |
| Save a bound some blocks ahead, and support no proposal below it after a crash | Rejected: after a power loss of all machines the ledger is always below that bound, so every such resume would need an operator. |
| Call a block final only once its header is synced | Rejected: traders get finality from gateways and from the producer's headers, but only signers' disks support a proposal. |
| Replace the file atomically after each block | Rejected: two syncs a block, both through the file system's journal, and a crash during a stall loses every block since its start. |
| Overwrite one page after each block, and sync its data on another goroutine | Built |

The page cache keeps the write if only the process dies, however long a sync takes. A torn page fails verification, and a report without headers supports nothing.
SIGNER-4 later added two synced copies, and REPLICA-15 lets such a report count once every seat has reported.

## Power losses that drop unsynced writes

A model put three replicas and four signers' `data/` on ext4 images, in `fast`. It killed all processes, copied each mounted image, and started from the copies without watermarks.
An unsynced control file was lost on all seven disks in each round. In six rounds, three of them as `handover run` returned, the saved heads were two blocks above each node's last
observed final height, the ledger resumed by itself, and the highest final block was unchanged. A copy tears no write, so only unit tests cover that.

## What remains

A final block can still be lost if the ledger's disks lose it, no running node or mirror has it, and a threshold of the signers lose power while their syncs are two intervals late.
A fork makes its first block final at once, so for that block the window is one sync. It was a second.
