# The deriver and its relay

## The problem

Nodes need a ledger with a finality depth of 2, sequence numbers and a mempool. An EVM chain has logs, a `finalized` tag and fees. The prototype's deriver kept its state in memory, had no limits,
shared one process with all others, and lost 2 COIN through `kaldera withdraw`, which paid an address that no EVM key controls.

**Invariant:** a derived block depends only on the deployment and the EVM chain, and a block with two descendants is finalized there.

## Derivation

**A branch replaces another only when it is longer, in one synced write.** The prototype rolled back block by block. Now the head never moves back, as on the simulator, so the nodes' fork choice is unchanged.

**The finalized block must be on the fetched branch.** Asking for it first and for the others by number trusts that one backend answers both. The follower links them by parent hashes, up to 256 blocks.

**An Ed25519 key may send three kinds of operation, judged by two bytes.** Decoding them would let a later release derive old logs differently.

**A memo's `kal` address causes a refund.** The account rule alone leaves `withdraw 5 USD to kal1...` with a trade key's address. The deriver converts `0x` addresses, which have the same length.
An explicit recipient in an operation is 20 bytes, and nothing can tell who controls it.

**A skipped memo becomes an unreadable one.** Dropping it would credit the sender in place of the beneficiary.

**Custody's derived balance saturates at 2^64.** The simulator bounds each supply, and the sums of refunds rely on that. A token can mint more.

**Deposits, batches and substitutes have their own budgets**, so that a block always decodes. My first version gave batches and substitutes one counter, so substitutes could have hidden a batch.

**The account table is empty and marked incomplete.** A gateway would otherwise compute wallets' balances from blocks that lack their other transfers.

## The relay

Eight collectors submit each batch. Their relays take turns, and wait for a copy in the EVM mempool that has valid signatures, enough gas and the same fees.

| Run, on 3 shared cores with one geth | Batches executed | Reverted |
|---|---|---|
| 25 nodes, the demo's traffic, 13 blocks | 9 | 0 |
| 25 nodes, 5,000 withdrawals to new holders in 5 blocks, twice | 18; 14 | 13; 1. That is 7.9% and 0.9% of settlement's gas. |
| 25 nodes, a reorg of 2 in every fourth step, 10 derivers paused for 7, twice | 9; 9 | 39; 34 |
| The same, once a failure counted for its call and not for its sequence number | 9 | 5, all with an orphaned anchor |
| 25 nodes, a finality lag of 8 blocks of 1.5 s | 11 | 7. Nodes posted 775 signatures, and reported stalled payouts. |

Every withdrawal was paid once, and all state hashes agreed. The two storms took 12 and 11 blocks. I did not find why the first had so many duplicates; its 51 processes shared the cores with other work.

I meant to simulate each call before sending it. A call at the latest block cannot read that block's hash, which is the usual anchor. The relay repeats the contract's checks instead.

A wallet always offers its highest fee cap, and pays the base fee. So it needs no replacement until the tip must rise.

## The devnet

`engine_getPayload` returns an empty block if it is called too early, so the prototype slept 400 ms. `testing_buildBlockV1` is synchronous, and takes an exact list of transactions.

I assumed that an archive node survives SIGKILL. It lost its last blocks, which the derivers had stored as final, so the devnet never resumed. The consensus client now logs each block first.
My first replay also imported orphans, whose parents geth had deleted. Eight kills with a reorg in every fifth block then all resumed.

Each of 22 faults, planted by hand in the contract, the derivation, the store and the relay, failed a test.

The module has 4,400 lines of Go, and 3,300 of tests.

## What remains

| Part | Missing |
|---|---|
| Wallets | Accounts in the clients, the CLI and the page; `0x` addresses in the API; a wallet's transfers; launch and operator commands for EVM owners; a public command that deploys |
| Proofs | Certificates that name a log, for receipts, balance proofs and snapshots; one network id for all operators; the audit and `scenario run --evm`; a start without old receipts; a batch's completion and refused payments in the API |
| Fees | The two voted fees; a rising tip; refusing accounts that cannot pay; claiming refused payments; metrics and alerts of the deriver; other chains' headers and receipts, and their id |
| Not run | Separate geth processes; 100 nodes; competing traffic; a refund storm of 20,000; more than one block in a height with nodes |

A batch behind a rotation is refused until the rotation's block, which costs one block. Fillers can exhaust a height's budget, which has no reserve for signers.
