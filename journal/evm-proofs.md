# Payments, proofs and scenarios on an EVM chain

## A payout's state

The nodes took an executed batch for paid. The contract can run out of gas, and a token can refuse a transfer, so the API showed coins as paid that were still in custody.

**Invariant:** a payout leaves the state only when its coins have moved. The API already relied on that for a payment that its history lacks.

| Option | Result |
|---|---|
| Derive the batch only once it is complete | Thieves could hide a batch by leaving it incomplete, and refusals would remain. Not built. |
| Keep refusals in the history alone | A node that starts from a snapshot would call a refused payout paid, and a claim names no owner for the streams. Not built. |
| The deriver reports each call and each claim, and the outbox keeps the rest | Built. The history, the streams and the receipts follow from one list of payments. |

Only a claim removes a refused payout, and a blocklisted address never gets one. A bound like the queue's, one more for each account, fails because accounts are cheap. So at the bound an account
may withdraw only to itself, which needs the key of a refused address to add an entry.

`PaymentClaimed` states how far the contract has come. A verifier then needs the logs of one height to know that a claim covers a transfer, and no search for the refusal.

## Certificates

I planned to name a log by its EVM transaction hash. The receipts root does not cover that hash, so a deriver would have had to fetch and hash every transaction of the chain, or trust its endpoint.
A height and a batch id are already in the node's history, and `eth_getLogs` needs no transaction index. The verifier gets the hash from its own endpoint.

A derived block's hash is the EVM block's, so it covers no transaction. A node could have put an invented deposit under the true hash and the true outcome page. The outcome link therefore takes the
header's digest. That also puts each body into the state hash, so derivers that disagree show at once.

A wallet's transaction had the next sequence number of its lane. Its sender could not compute the id, so a node could have shown an earlier, equal deposit. The number is now the log's position.

A node checks a snapshot's certificate in its own deriver's blocks, which needs no further setting. A deriver still starts from the contract's creation.

## Scenarios

The runner, the traces and the expectations are those of the simulator. geth's genesis holds the contracts, so that block N of a trace is EVM block N; an offset would have touched every metric.

Each run had one geth, three shared cores, competing traffic and no relay fees. Every payment and deposit matched the tokens' logs. Wasted gas is that of reverted and cancelled batches.

| `kaldera scenario run NAME --evm` | Flags | Reorgs | Result | Wasted gas |
|---|---|---|---|---|
| `steady` | `--nodes 25 --blocks 80 --block-interval 2s` | 2 | All 76 withdrawals outside forks were paid in the next block. | 0.1 of 10.8 million |
| `refund-storm-forks` | `--nodes 10 --block-interval 2s` | 9 | 20,000 refunds took 41 blocks, one more than their deadline, because of a fork. The base fee rose from 0.8 to 223 gwei. | 1.7 of 239.9 million |
| `lagging-nodes` | `--nodes 10 --block-interval 1s --fork-share 0.02` | 4 | All 7 expectations held. | 0.4 of 38.9 million |
| `signer-rotation-forks` | `--nodes 25` | 5 | 3,000 withdrawals were paid once, with 2,000 in flight at the rotation. | 0.1 of 34.8 million |

Before relays [cancelled their duplicates](evm-relay-fees.md), a storm with 25 nodes wasted 143 of 384 million, and `steady` with 10 nodes 1.4 of 19.3.

These runs had `operation_fee=1` and `withdrawal_fee=3` in the trace's genesis, on three busy cores. Every payment and deposit matched the tokens' logs, and the audit accepted every fee. No run had 100 nodes.

| Trace | Flags | Reorgs | Base fee, gwei | Result | Wasted gas |
|---|---|---|---|---|---|
| `steady` | `--nodes 25 --blocks 80 --block-interval 2s` | 2 | 0.9 to 218 | All 76 withdrawals outside forks were paid in the next block. | 0.1 of 10.7 million |
| `refund-storm-forks` | `--nodes 25` | 9 | 0.8 to 223 | 20,000 refunds took 41 blocks, one more than their deadline, because of a fork. Blocks were 5.2 s apart. | 3.6 of 244.7 million |
| `signer-rotation-forks` | `--nodes 25` | 5 | 0.8 to 12 | 3,000 withdrawals were paid once, with 2,000 in flight at the rotation. | 0.1 of 34.8 million |
| `lagging-nodes` | `--nodes 10 --block-interval 1s --fork-share 0.02` | 4 | 0.9 to 225 | **Failed** one of 7 expectations: two consecutive blocks paid nothing, and one is allowed. | 0.3 of 38.9 million |

In that failure, the slow signers missed block 90, as expected. Block 91 executed the rotation that suspended one of them, and block 92 paid the four batches behind it. A relay sent one authority's batches in a block,
so a rotation cost a block that it does not cost on the simulator.

### Independent test

A relay now takes a batch's authority from the pending rotations before it, its own or another relay's signed copy. The contract needed no change.
The test of that found a second delay: a relay restarted its wait for a later batch whenever it saw the earlier one in the mempool, so only a first collector ever sent the later one.

| Trace | Flags | Relay fees | Reorgs | Result | Wasted gas |
|---|---|---|---|---|---|
| `lagging-nodes` | `--nodes 10 --block-interval 1s --fork-share 0.02` | Yes | 4 | All 7 expectations held. | 0.3 of 38.9 million |
| `lagging-nodes` | `--nodes 25 --block-interval 2s --fork-share 0.02` | No | 4 | All 7 held, through 3 rotations. No withdrawal took over 2 blocks. | 0.5 of 51.0 million |
| `signer-rotation-forks` | `--nodes 25` | No | 5 | 3,000 withdrawals were paid once, with 2,000 in flight at the rotation. | 0.1 of 34.9 million |
| `refund-storm-forks` | `--nodes 25` | No | 9 | 20,000 refunds took 40 blocks, within their deadline. Blocks were 5 s apart. | 2.0 of 243.0 million |

Each ran once, on three shared cores. The old relay had also passed one of two runs, so the evidence for the fix is `TestBatchesBehindRotationsExecuteInTheSameBlock`.
