# Receipts

## The problem

A client took a payment's result from a node, and asked a second node to confirm it. With one listed node, or two that agreed, a lie caused a loss
(KNOWN-13). Nothing signed named a single transaction: a header had the SHA-256 of a body of up to 4 MiB, and no signature covered a rejection.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Size of a leaf | About 4 KiB | Hashing 4 MiB took 3.2 ms flat, 3.5 ms with 4 KiB leaves, and 26 ms with a leaf for each 48-byte transaction, in the design's prototype. |
| Directions in a path | None. A node sorts its children, and each leaf starts with its own index. | With RFC 6962, both verifiers need the leaf's index and the tree's size, which a header lacks. |
| Boundaries in a leaf | A length before each transaction, which is one more byte for an order | The design had none. A verifier would then decode every stranger's transaction, and each new ledger operation would break old clients' receipts. Hashing would also wait for the decoder. |
| Version of a transaction | A second bit in the former `has anchor` byte | A version byte in each transaction would change the id of every sealed batch. |
| Finality of the batch behind an outcome | Not needed | The threshold signed a value about a block that was already final. Two descendants would add two blocks and prove nothing more. |
| Trust root | The hash of a descriptor of under 300 bytes | The genesis hash alone needs the whole genesis, with two million accounts. |
| Inclusion proofs on the node | Built at the first request, from recent blocks or the ledger's copy | Stored trees would make every signer hash every block again, and store all bodies, for clients that it may not have. |
| Outcomes on the node | Two records in the history | A store of their own would need its own forks, backfill and retention. |
| Finding a conflict | A scan of the recent blocks | An index by sequence number would double the writes of the ledger's index. A client that sent the no-op knows its id, and that receipt has no age limit. |

A block's failures are in the history's class of orders, so that a burst of rejections cannot push out deposits. They can therefore be pruned before the block's link.
A missing list would look like a block in which everything succeeded. The verifier would refuse that page, but the client would blame an honest node.
So the link stores the count of failures, and the node answers `no_receipt`.

## Wrong guesses

- The first verifier refused trailing bytes after every signed header. Certificates had always allowed them, and a snapshot test that sent such headers failed. Only receipts are exact.
- The ledger's store kept 96 bytes of each header. The longest version 2 header has 105.
- The producer counts 17 bytes for a signer bitmap that usually has 2, so the length prefix seemed free. It is not when one of the last 24 keys of a large authority signs. Those transactions now count 3 bytes more.
- A waiting request first asked the ledger about an unknown transaction after every block, for the price of one request. It now asks once.
- `devnet` derives its genesis again when it resumes, without the endpoints. The network id must come from the stored file.

## Cost

`go test ./ledger ./internal/node/prover -run none -bench FullBlock -count 3`, on 4 cores of a shared AMD EPYC. The block has 80,000 small transactions in about 4 MiB.

| Step | Version 1 | Version 2 |
|---|---|---|
| The ledger encodes and signs it | 11.5 to 11.9 ms | 15.2 to 15.8 ms |
| A node decodes and checks it | 9.5 to 10.6 ms | 11.5 to 12.5 ms; 10.3 to 10.6 in an earlier run |
| A node adds it to its recent blocks | | 0.6 to 1.4 ms |
| Its first inclusion proof | | 66 to 69 ms |
| Each later one | | 0.2 ms, and 6.4 KB of JSON with one header |

A withdrawal's receipt is ready in the block that makes its payment final, so it costs one more request and no block. A deposit's outcome comes one block after its finality.
A node keeps at least four decoded blocks where it kept two, and up to 64 MiB of hashed ones once clients ask.

The formats, the verifier, the route and [the switch](header-upgrade.md) added about 2,400 lines of Go and deleted 270, with 1,770 lines of tests.
Thirteen planted faults in the verifier, the ledger and the route each failed a test.

## Still impossible

- A transaction in a version 1 block has no receipt, and a block under rules version 4 has no outcome.
- An outcome whose batch executes over 4,096 blocks later has no receipt. A payment's has no such limit.
- A client that shares its key, and returns after the other transaction has left the node's recent blocks, cannot get the conflict without that transaction's id.

## Independent test

Real processes: four signers, 400 ms blocks, and a fork in 15% of them. A Go and a TypeScript client paid a new address with each call, and a script compared
each reported result with that address's balance. The calls were withdrawals, wallet and token transfers, deposits with memos, refunds, rejections and cancels.

| Run | Calls | Wrong results |
|---|---|---|
| `drop` forks, killed nodes, a 6 s stall, a killed ledger | 818 | 0, and none unconfirmed |
| The same with `split` forks, both clients on one key, and a gateway from a snapshot | 947 | 0, and none unconfirmed. 135 failed on a taken sequence number, and none of those payments executed. |
| `reorder` forks, and one proxy that altered 30% of the receipts and updates | 347 | 2, both a false beneficiary in TypeScript |

Reading the code found the other defects. All are fixed, with tests, and a second run through the proxy had no wrong result in 352 calls.

| Client | One lying node could |
|---|---|
| Both | Block a lane for ever, cancels included, by calling one order final without forwarding it. No no-op filled a number below the last final one. |
| Both | Fail an order alone although other nodes were listed, with a final refusal and `no_receipt`. |
| Go | Decline a token transfer that shared a transaction with an order, or any order under `RequireReceipts`, and execute it after the call had failed. |
| Go | Misreport a deposit of one base unit whose memo withdraws, after another operation. It passed as an account's creation. |
| TypeScript | Name a false beneficiary or sender of a final deposit, or a false memo of a payout. |
| TypeScript | Reject a withdrawal without a receipt, by giving its outcome the kind of an order. |
| TypeScript | Have a file or a record for another custody account sent, by naming that account beside the true descriptor. |
| CLI | Choose among the networks stored with a key, and so have a payment made and proved on another chain. |

Not run: a refund backlog, full blocks with many waiting requests, overload, a replica failover and a resume in a new epoch.
Still a node's word: the amounts of a result before finality, and the result of a grant, a revocation or an operator's command.
