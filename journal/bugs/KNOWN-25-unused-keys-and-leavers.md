# KNOWN-25: unused keys blocked rotations, and leavers left no margin

- **Found by:** earlier reviews of the rules, which this journal records.
- **How it showed:** Eight owners of 25 named keys that no node held, and nothing rotated. With 7 of 30 keys lost, five signers left, and one more loss froze custody.
- **Cause:** Naming a key made its operator silent. Leavers went until the rest had exactly the threshold.
- **Fix:** Rules version 4 records the seated key's heartbeats. An election needs live keys with the threshold of its elected weight plus the margin.
  An expulsion needs no margin, and an election that does not bring them closer to the threshold is exempt. Lagging keys count.
- **Cost:** A running signer cannot leave while 25% of the remaining weight is silent. An admission, a new weight or a higher threshold can wait likewise.
- **Test:** `TestUnusedNewKeysBlockNoRotation`, `TestHigherThresholdWaitsForTheLiveMargin` and `TestOnlyARequestedLeaveWaitsForTheLiveMargin`.

## Open: keys that are lost after an election's confirmation

Such keys can be under 30% of the old set and over 30% of the new one. `TestKeyLossAfterAnElectionsConfirmationIsExpectedToFreezeCustody` and
`known25_loss_after_confirmation.py` show it.

| Margin required of | Frozen seeds of 4,000 in `TestCustodyModel` |
|---|---|
| Requested leaves only | 13 |
| Every election but an expulsion (built) | 10 |

No rule closes it. An election must take weight from a leaver (G1), so some keys that are a threshold before it are none after it. Let all other keys be lost just after the
last signature on the rotation. No block shows that loss, anyone who holds the signatures can submit them, and the same loss a block later freezes custody under any rule.
A second confirmation or an intermediate authority has a last signature too. A rotation that could be withdrawn would help only until then, and would let two signed transactions
compete for one sequence number (X15). Unless the election is exempt or expels, the loss now takes over 5% of the weight after the confirmation.
