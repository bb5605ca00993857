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
[evm-relay-certificates.md](evm-relay-certificates.md) restricts that to the copies of operators.

| Run, on 3 shared cores with one geth | Batches executed | Reverted |
|---|---|---|
| 25 nodes, the demo's traffic, 13 blocks | 9 | 0 |
| 25 nodes, 5,000 withdrawals to new holders in 5 blocks, twice | 18; 14 | 13; 1. That is 7.9% and 0.9% of settlement's gas. |
| 25 nodes, a reorg of 2 in every fourth step, 10 derivers paused for 7, twice | 9; 9 | 39; 34 |
| The same, once a failure counted for its call and not for its sequence number | 9 | 5, all with an orphaned anchor |
| 25 nodes, a finality lag of 8 blocks of 1.5 s | 11 | 7. Nodes posted 775 signatures, and reported stalled payouts. |

Every withdrawal was paid once, and all state hashes agreed. The two storms took 12 and 11 blocks. I did not find why the first had so many duplicates; its 51 processes shared the cores with other work.

I meant to simulate each call before sending it. A call at the latest block cannot read that block's hash, which is the usual anchor. The relay repeats the contract's checks instead.

[evm-relay-fees.md](evm-relay-fees.md) has the wallet's fees.

## The devnet

`engine_getPayload` returns an empty block if it is called too early, so the prototype slept 400 ms. `testing_buildBlockV1` is synchronous, and takes an exact list of transactions.

I assumed that an archive node survives SIGKILL. It lost its last blocks, which the derivers had stored as final, so the devnet never resumed. The consensus client now logs each block first.
My first replay also imported orphans, whose parents geth had deleted. Eight kills with a reorg in every fifth block then all resumed.

Each of 22 faults, planted by hand in the contract, the derivation, the store and the relay, failed a test.

The module has 4,400 lines of Go, and 3,300 of tests.

Its CI job uses 784 CPU seconds with a cold cache. On 3 cores of a busy machine it took 347 s: 232 for the build, 16 for solc, 35 for the linter and 64 for the tests.

## Independent test

A second reader audited the contract, the deriver and the relay, and then ran 7 operators on one geth with 1 s blocks, three times for 130 steps. Each run had about 2,470 withdrawals to distinct recipients
(two bursts of 1,100 with the longest memos), 21 to 24 reorgs, 6 to 9 kills of geth that lost its mempool, 15 to 24 of derivers and 17 to 23 of nodes, some with deleted data, four replaced keys with substitutes, and a departure.
geth's token logs showed each withdrawal paid once, custody held exactly what the exchange owed, and all derivers had the same block bodies. Reverted calls took 7 to 21% of settlement's gas under these faults.

The reading found no way to repeat or redirect a payment, or to pay below the threshold. These defects were reproduced and fixed.

| Defect | Fix |
|---|---|
| 171 operations of 4 bytes that declare a weight of 510, for 766,000 gas, took all but 8 KB of the byte budget. A few more made the deriver skip every later withdrawal, cancel and heartbeat of the height. | Cost beyond a transaction's length and a weight of 5 has its own budget. The worst block has half as many operations again. |
| One bundle with 4,000 forged secp256k1 signatures exhausted the signature budget. | An invalid signature ends its bundle. The C library verifies in 80 µs instead of 254, against 65 for Ed25519, so each signature counts as 1. |
| Anyone could submit a batch with little gas. It was accepted and paid nobody, and the block's later batches reverted. | An incomplete batch needs 8 million gas. Relays always offer the maximum, which deleted their estimate. A higher floor could block custody for good after a repricing. |
| A blob transaction counted as another relay's copy, although its blob fee can keep it in the mempool. Shown with the tests' mempool only. | Only a plain dynamic-fee transaction counts. |
| After a relay restarted and geth lost its mempool, the relay's transactions waited behind a nonce that only the previous process had known. | The wallet fills the gap with empty transactions. |
| Each deposit or rejected withdrawal forced a batch. | None is forced on an EVM chain. |
| A kill between geth's writes of a block and of its state made the devnet fail at every start. | The replay starts at the last block with a state. Twenty further kills all resumed. |
| The page bypassed its client's refusal, and offered keys and deposit instructions. `node init` printed an Ed25519 key. The CLI called a `0x` address mistyped. | The page refuses; the other two work. |

By the gas schedule, exhausting the byte or the signature budget now costs over 30 million gas; that was not measured. Not run: a limit eviction, and a lying endpoint beyond the follower's own tests.

## What remains

| Part | Missing |
|---|---|
| Wallets | See [evm-wallets.md](evm-wallets.md). |
| Proofs | A deriver that starts without old receipts |
| Fees | Relays that claim refused payments; headers and receipts that are not encoded as Ethereum's |
| Not run | 100 nodes |

Fillers can exhaust a height's budget, which has no reserve for signers.
