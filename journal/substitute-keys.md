# Substitute keys

## The problem

Only a rotation could replace a signing key, and a rotation needs the threshold. So losing 30% of the keys froze custody for good, and
[KNOWN-25](bugs/KNOWN-25-unused-keys-and-leavers.md) proves that a smaller loss during an election can do the same under any rules.
That proof assumes that only the signing keys can move the coins. The owners' keys, which are kept elsewhere, can be a second way.

**Invariant:** custody is recoverable while a threshold of the seats has its signing key or its owner key.

| Option | Result |
|---|---|
| A threshold that decays after a timeout, or emergency keys | Any 30% can cause the timeout, so 63% or less could take the coins. That breaks G1. Not built. |
| An escape hatch that pays from the last signed root | It undoes final trades, a stalling 30% chooses whether they stand, and tokens get nothing. Not built. |
| Owners sign one rescue rotation offline | The sealed batches ahead of it still need the lost keys. Not built. |
| Each owner names a substitute on the ledger | Built. No seat gains weight, and an owner could already replace its key. The batches stay unchanged, so each is still paid once. |

## Decisions

**The substitute belongs to the owner's account, and names the account that it signs for.** Storing it with custody would need a bound, so only
seated owners could name one, and a joiner could not act before its rotation. Without the account's name, a stranger could give the owner a seat
in its own authority, remove it, and so end the substitute. The price: an owner has one substitute at a time, and the ledger can hold one that the
rules never saw, named before the owner bonded or before version 5. That equals an owner sharing its key. `replace-key` and `bond --proof` overwrite it.

**The proof is the existing key proof.** It already says "this key signs for that owner on this chain", so no file changed.

**`set_authority` keeps its kind.** A leading 0, which is no valid threshold, marks owners. Batches and both kinds of snapshot embed authorities, and needed no new version.

**Signatures are judged again after each block.** Fixing them at admission is simpler, but a thief's substitute would outlive the owner's key change in a pending transaction.

**A duplicate adds its signatures.** Judging again lets an owner submit a batch first, with a bare threshold that includes its substitute, and then
remove the batch from the mempool. The other collectors' copies would have been refused as duplicates. I expected that to halve a backlog's rate.
It did not: with the merge disabled, the nodes' mempool check at 40% of the interval submitted the batch again in time, and my first test passed.
The merge stays, because that repair needs three round trips within one interval. The test now checks that the batch never leaves the mempool.

**Collectors wait for a missed block.** A collector that uses substitutes verifies every signature, and submits again with each new one. Without the wait, one owner could cause that work for every batch.

**Each of a seat's two keys has its own posts.** Only a key's first post counts, so a thief of the old key could otherwise hide the substitute's.

## What went wrong

- The first simulated coalition named substitutes that its nodes did not hold, and never stopped. After a loss of keys, 4 of 300 seeds stayed unpaid.
  That is over 30% refusing, which no design survives. The attack now ends by naming the node's key.
- On real processes, `operator status` reported a healthy weight of 0 while 68% signed with substitutes. A silent seat now has its substitute's health.
- With 17 of 25 substitutes, the posts reached 68%, so the rules suspended 2 of the other seats, as after any such shortfall. Those two wait for their cooldown, and keep their seats.

## Evidence

| Check | Result |
|---|---|
| 25 processes launched with `genesis assemble`, 1 s blocks. All keys and data deleted, 20 withdrawals, then `replace-key` | Nothing paid with 17 owners. The 18th's transaction was in block 80, and block 81 paid all 20, once each. The audit was clean. |
| The same with 5 processes of 5461ec3, upgraded one at a time | One rotation added the owners. The 4th owner acted in block 155, 156 paid, and 159 seated the keys. Left on version 4, the same network stayed frozen. |
| `kaldera scenario run all-keys-lost --block-interval 500ms`: 25 nodes, 500 withdrawals and a rotation outstanding | Each paid once |
| `kaldera simulate --seeds 400`, with 466 losses of any share of the keys and 1,498 attempted thefts with substitutes | All passed |
| `TestCustodyModelSurvivesTheLossOfAnyKeys -model-seeds 1500` | All passed |
| 12 faults planted by hand in the ledger, the rules and the collectors, and 3 in the simulation | Each failed a test |

## Cost

A payout that the seats' own keys can sign takes 1 block, as before. One that needs substitutes takes 2, until the rotation.

| Three alternating runs on 4 shared cores | Time |
|---|---|
| `BenchmarkBatchOfOneHundredSeats`, without owners | 2.6 to 3.0 ms |
| With owners, signed by the seats' keys | 2.5 to 2.7 ms |
| Signed by substitutes | 2.7 to 2.9 ms |
| `BenchmarkRecordSubstitutesInAFullBlock`: the rules' added pass over 87,381 transactions | 1.1 to 1.6 ms |

A rotation grows by 20 bytes for each seat.

| Lines | Added | Deleted |
|---|---|---|
| Product | 1,037 | 200 |
| Simulation, scenarios and the promise check | 247 | 42 |
| Tests | 1,054 | 81 |

The estimate was 350 lines of source. It omitted the mempool's part, the collectors' second tally and the checks in the audit.

## Independent test

| What broke | Cause | Fix |
|---|---|---|
| Two owners stalled a batch although its posts reached the threshold, so nobody was suspended or listed as withholding. | One posted with a substitute, and the other then named the same key. The rules credited the first seat, and the ledger the second. | The ledger counts a substitute for every seat that has named it, and the rules keep theirs distinct. A fix in the rules alone would miss a substitute that they never saw. |
| 500 older accounts kept `replace-key` out of a block. | Its transfer had no reserved slot, and the seats' keys could use up the owners' reserved bytes. | Each owner has 512 bytes for a substitution, and one slot in a block without payouts. A slot in every block would let owners take the deposits' few slots. |
| Every node's memory grew for as long as an owner posted with a new substitute in each block. | The pool stored a sender for each key. Signing keys are rate-limited, and substitutes are not. | It stores them by seat. |
| Seats counted as healthy although the authority had no owners yet, so that no substitute could sign. | The health ignored the authority. | It checks the authority. |
| After the `replace-key` of 5461ec3, which names no substitute, `operator status` did not say how to resume the payouts. | | It says to repeat the command. |

By reading, the audit hashed every substitute for each transaction in the signatures' lane, which anyone can fill. It now uses the registry's index.

| What held | Run |
|---|---|
| All keys lost; `--unsigned`; restarts of the ledger and nodes; a second loss; a resume on the reports of 4 substitutes; the audit | 5 processes with forks |
| A joiner that loses its key before its rotation; a thief's node with a leaked key; a thief's substitute after the owner's authority changes; a theft by two substitutes and one key, whose evidence and export name those 3 seats | 4 processes with forks |
| 20,000 withdrawals, with owners acting one by one up to 18 or 25 of 25, with and without forks. Two absent seats were suspended, and one block between the rotations paid nothing. | Controllers on an in-memory ledger |

What remains:

- `genesis assemble` gives an owner one base unit, so its second `replace-key` asks for a transfer first.
- The CLI cannot sign for an owner whose account has an explicit authority.
- By reading: a block records seats, not keys. So if a fork replaces blocks that the ledger has replayed, it executes their transactions again without judging the substitutes.

## Still impossible

Custody stays frozen if seats with 30% of the weight lose both keys, or refuse. An upgraded network is protected only once the rotation that adds the owners has executed.
