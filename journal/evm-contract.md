# The custody contract and its keys

## The problem

The exchange ran only on its own simulator, so it could hold no real coin. A prototype had run the nodes on geth with a 224-line patch. It recoded each batch for the contract,
kept a file that mapped Ed25519 keys to EVM addresses, had no substitute keys, and could attach one sender's memo to another's deposit.

**Invariant:** the contract executes exactly the custody transactions that the simulated ledger would, and counts the same seats.

## Decisions

**The contract parses the ledger's own transaction.**

| Option | Result |
|---|---|
| Recode the batch into fixed words and a trailer (the prototype) | The cheapest to execute. But signers sign a second digest, which the collectors, the registry's posts and the audit must all compute. Its trailer had room for one data operation, and batches already had two. |
| Make the contract's digest the transaction id | One call site, but a receipt's verifier would need the recoding too. |
| Parse varints in Solidity, and hash with SHA-256 | Built. Signers sign the id, as before. It costs 940 gas more for each transfer. |

The two parsers differ in one check: the contract does not verify a memo's UTF-8. Thieves could use that to hide their transfers, so the deriver then decodes the batch without its memos.

**A signing key is a secp256k1 key, and its 32 bytes are a prefix and its address.** The plan was a second key for each operator, with an address and a second proof in `SetSigningKey`, the members,
the authority, the substitutes and the snapshots. With one key, the registry has no change at all: it already refuses duplicates, and a rotation's id already covers its keys. The price is in four places:
the collectors cannot verify in batches, TLS needs a signature that binds its Ed25519 certificate, a heartbeat costs a recovery, and a key's type must match its chain. That last check also keeps old chains replaying.

**The chain id names the contract.** Every digest includes the chain id, so nothing else needed a domain.

**The contract finds the signers itself.** The prototype took a bitmap. A substitute counts for every seat that has named it, so a caller's bitmap could leave thieves out of the evidence.
Signatures come in ascending order and are merged with the seats. The owners cost 370 gas a seat, so a call has them only for a rotation or a substitute.

**A substitute counts from the next height**, as on the simulator. Otherwise an owner could make a relay's call revert by sending first.

**A contract account cannot name a substitute.** A substitute must end when its owner's keys change, and the contract cannot see that in a multisig wallet. Asking the wallet through ERC-1271 at each use
would let the contract and the nodes disagree about a seat. So such a seat loses the recovery of a lost key, and keeps the protection against a thief.

**One substitute in each EVM transaction.** Code under an owner's address could otherwise log 20,000 for about 140 million gas, by estimate, and a derived block must hold them all.

## Gas

geth 1.17.10, Osaka rules, a stablecoin behind a proxy. The target was 15% above the prototype.

| | Prototype | First version | Operations parsed once | Loops in assembly | Committed |
|---|---|---|---|---|---|
| Batch, 18 of 25 | 134,000 | 143,400 | 143,100 | 139,500 | 146,800 |
| Batch, 71 of 100 | 399,000 | 435,800 | 426,400 | 410,800 | 440,600 |
| Transfer, existing holder | 13,100 | 15,020 | 14,040 | 14,040 | 14,040 |
| Transfer, new holder | 30,200 | 34,760 | 31,140 | 31,140 | 31,140 |
| Rotation to 100 keys | 577,000 | 800,900 | 750,200 | 703,700 | 778,500 |
| Delegated order | 5,720 | 5,990 | 5,990 | 5,990 | 5,990 |

The first version parsed each operation twice, so 500 new holders needed a second transaction. An order grew by its expiry time.

**The rotation misses the target by 20 points.** Its floor is about 580,000: 370,000 for the batch, 132,000 to send and log the new seats, 37,000 for the old owners, and the rest for storage and marks.
Assembly for the two loops still missed it, and made the signature check the least readable part of a contract that has no audit. I kept Solidity, at 7% more for each batch. The assembly was not committed.
I had guessed that the builtin `ecrecover` was the overhead. Replacing it saved 1,300 gas of 55,000; a trace showed bounds checks and jumps.

The optimizer runs out of stack after small edits of `executeBatch`. Moving a check into another function fixed that twice.

## Evidence

| Check | Result |
|---|---|
| A Go model, with tokens that revert, return false or nothing, exhaust their gas, reenter or block a recipient, under random gas limits | 100 sequences in each run |
| The simulated ledger itself, with the same random substitutes, rotations and signers | The same seats in 2,500 heights in each run |
| Six corruptions of each byte of a batch, signed by the threshold | The ledger decodes whatever the contract accepts, apart from UTF-8 |
| geth: batches and rotations across reorgs of 1 and 2 blocks, an orphaned anchor, 2,500 transfers around a rotation | Each paid once |

Not run: the Amsterdam rules, under which a full batch needs several `resumeBatch` calls, and an anchor beyond 8,191 blocks. The header proof ran on a chain without EIP-2935, whose window is 256.

The contract has 399 lines. The main module gained 525 lines and lost 43, without tests; 247 of them start the devnet.
