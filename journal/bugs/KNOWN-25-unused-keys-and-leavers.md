# KNOWN-25: unused keys blocked rotations, and leavers left no margin

- **Found by:** earlier reviews of the rules, which this journal records.
- **How it showed:** Eight owners of 25 named keys that no node held, and nothing rotated. With 7 of 30 keys lost, five signers left, and one more loss froze custody.
- **Cause:** Naming a key made its operator silent. Leavers went until the rest had exactly the threshold.
- **Fix:** Rules version 4 records the seated key's heartbeats. An election needs live keys with the threshold of its elected weight plus the margin.
  An expulsion needs no margin, and an election that does not bring them closer to the threshold is exempt. Lagging keys count.
- **Cost:** A running signer cannot leave while 25% of the remaining weight is silent. An admission, a new weight or a higher threshold can wait likewise.
- **Test:** `TestUnusedNewKeysBlockNoRotation`, `TestHigherThresholdWaitsForTheLiveMargin` and `TestOnlyARequestedLeaveWaitsForTheLiveMargin`.

## Keys that are lost after an election's confirmation

Such keys can be under 30% of the old set and over 30% of the new one. From rules version 5 on, their owners [substitute](../substitute-keys.md) them:
`TestSubstitutesPayAfterKeysAreLostBetweenAnElectionAndItsRotation`. The rest of this page applies to version 4, and to seats that lose their owner keys too.

| Margin required of | Frozen seeds of 4,000 in `TestCustodyModel` |
|---|---|
| Requested leaves only | 13 |
| Every election but an expulsion (built) | 10 |

Unless the election is exempt or expels, the loss now takes over 5% of the weight after the confirmation.

**Tried and not built:** sealing an election only while no batch has missed a block, and counting only the sealing block's heartbeats toward the margin.
With the fix of CORE-80, that left 6 frozen seeds of 4,000 instead of 11. It does not cover the script's loss, and it would delay every election, also an expulsion,
for as long as payouts are late.

## Why no rule closes it

A fix would guarantee this: if the keys that survive a loss can move custody's coins at that moment, they still can later.
No protocol on this ledger has that property and also completes elections. The proof uses three facts.

1. Whether a transaction executes depends only on its bytes and the ledger's blocks (L1). A signature outlives its key.
2. A key can be lost at any time, and the loss sends no message.
3. A completed election takes control from some set of keys S (X16). When one of 11 equal signers leaves, S is the leaver and seven others: 8 of 11 before, 7 of 10 after.

Say that S *controls* custody if its keys, with all signatures made so far, can make the ledger pay a withdrawal that nobody has requested yet.
This covers every intermediate authority, and every rollback that was signed in advance.

Take a run without faults in which the election completes. S controls custody at its start and not at its end, so some event E ends that control for the last time.
A new signature only adds to what S can submit, so E is a block, and each signature in that block was made before E.

Take a second run, equal to the first except that all keys outside S are lost immediately before E. By fact 2 no node and no mempool differs, and by fact 1 the ledger
produces the same block. S controlled custody at the loss, does not after E, and no other key can sign again. So custody is frozen.

| Design | Its block E |
|---|---|
| More confirmations, or a wider margin | The rotation's. The margin only counts keys that exist before E. |
| An intermediate authority that every old threshold satisfies | The later rotation that removes it |
| A rotation that expires, or that can be withdrawn | The rotation's, if it executes first |
| A rollback that the new set signs in advance | The one that invalidates it. Until then, the leaver can still move coins. |
| A ledger that requires the new keys' signatures on a rotation | The rotation's. Those signatures also precede it. |

Only denying fact 3 avoids E: every earlier threshold would keep control for ever, as with a ledger that restores an old authority after a timeout.
Signers whose bonds have been returned could then take the coins during an outage, which breaks G1 and P6.

So rules can only shorten the interval before E. No block distinguishes the second run from one that loses the same keys immediately after E, which P6's condition excludes.
