# Client resubmission

## Problem

A fork can drop a trader's transaction, a ledger restart loses the mempool, and a reply can be lost after the ledger has
accepted the request. The client must deliver the request anyway and never execute it twice. The same code serves one CLI
command through a node and a scenario's 40,000 keys on the ledger.

## Decision: sign once

A request gets one sequence number and one signature, and every retry sends those bytes. The ledger consumes a sequence
number once, so at-most-once holds without the client knowing anything.

The usual alternative is to sign again under a new sequence number after `sequence_conflict` or `sequence_consumed`. It was
rejected on paper, not built. The ledger answers `sequence_consumed` for the client's *own* included transaction, and a
proxy can repeat a request without the client knowing. One misread answer then pays twice.

Signing once has four costs, each with its own mechanism:

| Cost | Mechanism | Rejected |
|---|---|---|
| A refused transaction leaves a gap that blocks its lane. So does a dropped one whose process has exited. | Fill the gap with a no-op (at first an empty payload, which was counted as a rejection). Fillers are not tracked; a lane that stalls for 2 blocks is checked again. | Renumbering the later transactions: both signatures of each would be valid. |
| Ed25519 is deterministic, so two processes that send the same request with the same key produce one id, and both would report success for one execution. | Each sender puts a random, unreachable expiry height in its transactions: 5 more bytes. | Treating `already_pending` as a collision: it is also the answer to a repeated request. |
| A refusal may mean success. | A request fails only after a status lookup shows that the ledger lacks it. | |
| Concurrent CLI commands with one key would collide and fail. | They lock the key file until the first submission. | Retrying automatically, which is signing twice. |

A refused *resubmission* is retried for 6 blocks, because the fork may also have dropped the transfer that funded the account.

## Learning what the chain includes

Both ways are built. `go test ./client -run xxx -bench SendUntilFinal -cpu 8` sends one transaction for each key to a ledger
server over HTTP, produces 3 blocks at once and waits for finality. Three alternating runs, in ms, on a shared 32-core
machine with a load average of 58 to 105. The ledger runs in the same process.

| Keys | Cores | Following blocks | Polling each status |
|---|---|---|---|
| 1 | 8 | 5.7, 6.3, 8.6 | 22, 23, 23 (20 of it is the poll interval) |
| 100 | 8 | 10, 12, 14 | 30, 28, 33 |
| 30,000 | 8 | 756, 693, 648 | 1,690, 1,611, 1,519 |
| 30,000 | 2 | 1,249, 1,242, 1,179 | 3,275, 3,352, 3,145 |

Signing and submitting 30,000 takes about 1.1 s of that on 2 cores either way. Polling then adds 2.2 s for a *single* round,
and with timed blocks each transaction is polled at least three times, so it cannot keep up with 3-second blocks. Following
adds 0.15 s, but downloads every block however few transactions are the sender's, and nodes do not relay blocks. Both
stay: the sender follows blocks when its ledger offers them, and otherwise polls.

Following shows only inclusion, not the mempool. A waiting transaction is therefore submitted again after a fork, after a
reconnection, and after 2, 4, 8 and then every 16 blocks. Resubmitting every block was rejected: 40,000 deposits rightly wait
80 blocks for the transfer cap.

## The CLI waits for finality

Returning at inclusion takes 1 block and waiting for finality takes 3 (measured: 8.9 to 9.2 s; a withdrawal 11.9 to 12.1 s).
But a command that has exited cannot resubmit, so with forks in 1% of blocks it would sometimes print a success that is
then undone. Finality is the default, and `--wait included` is the user's choice.

## Checking it

The sender's tests run the real simulated ledger on a fake clock, in both modes. The random test has two senders share keys
while requests and replies are lost, the ledger restarts and forks drop blocks; every reported result must match the chain.
300 seeds passed (`-fault-seeds 300`).

Nine faults were then planted one at a time: no salt, no gap filler, no status lookup before failing, failing on any
refusal, no rollback on a fork, none on a reconnection, no reuse of a refused sequence number, no reload after a collision,
finality at inclusion. The tests caught eight. They missed the status lookup, because the observer always saw the inclusion
before a retry was refused. A case in which a proxy repeats the first request one block later now catches it.

## Wrong guesses

- *A final transaction with no rejection succeeded.* A deposit into an exchange that a theft has frozen is final and has no
  outcome at all. That is now an error.
- *Failing over on errors is enough.* A halted node answers every read from its frozen state, and a paused one keeps its
  WebSocket open. A trader now selects a live node before it sends, lookups carry the inclusion height, and a stream checks
  every 10 s that its node advances. With its node stopped by SIGSTOP, the example market maker quoted again after 10 s.
- *A node's limit of 100 transactions a request is the only one.* It also limits bytes, and an oversized batch would have
  been retried for ever. The relay now halves it.
