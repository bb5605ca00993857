# Storage, mempool and block stream of the base ledger

The alternatives here were rejected by reasoning and were not built. The figures are from a busy 32-core AMD EPYC with
`GOMAXPROCS=2`, except the restart, which ran on an otherwise idle virtual machine.

## Storage

**Problem.** A block must be on disk before anyone sees it, a fork must be atomic, and a restart must not replay the chain.

| Option | Judgement |
|---|---|
| An append-only block file | Needs our own checksums, torn-tail recovery and offset index. |
| Pebble, with accounts and lookups in the block's write | Adds one or two random keys for each transaction to the path before publication. |
| Pebble for blocks, a periodic snapshot of the accounts, lookups in a second database | Chosen. |

A replacement branch is always longer than what it replaces, so one batch that overwrites by height is the whole fork. Lookup
records carry their block's branch number, and readers skip stale ones, so a fork deletes nothing. The indexer is one more
subscriber of the block stream and never delays a block.

Undo is the inverse of execution, which needs no copies of accounts. A snapshot reverts the two blocks that are not final, encodes,
and executes them again, so no fork can invalidate it. With 1,000,000 accounts (210 MiB of heap) it is 34 MB, takes 28 to 46 ms to
encode and 0.52 to 0.74 s to decode. It is encoded just before a block and not after one, where it would delay custody's answer
to that block. A restart with 1,000,000 accounts and blocks of 150,000 transactions to replay took 2.1 to 2.3 s.

## Mempool

Evicting the largest sender's transactions when the mempool is full would make `accepted` revocable by a stranger. We never
evict. Instead each account has 4 KiB outside the shared bound, and a priority account has its own bound. The price is that the
total grows with the number of accounts, as the state does.

Funds are reserved at admission, so production needs no failure path. A fork sends every orphaned and pending transaction through
admission again, without signature checks, so dead anchors, lost funds and lost authorities need no code of their own.

Three mistakes in the first version:

| Mistake | Found by | Fix |
|---|---|---|
| A transaction with 501 transfers was admitted. No transfer may overtake it, so it would have stopped them all for ever. | The table test of invalid transactions | It is malformed. |
| A 32 MiB block could hold 16 million empty operations, which every node must decode. | `BenchmarkSpamBlock` in `internal/replay` | An operation counts as at least 64 bytes. |
| Each account query walked all of the account's pending transactions under the lock. | Rereading | The result is cached. |

## Block stream

A queue for each subscriber needs a bound and an overflow rule. A subscriber is instead a height and a pointer to the last three
blocks that it saw. It finds a fork by comparing those with the current ones, and reads older blocks from disk.

A mirror that is cut off from its upstream ends its streams. If it kept sending keepalives, its nodes would see a healthy
ledger with no new blocks.
