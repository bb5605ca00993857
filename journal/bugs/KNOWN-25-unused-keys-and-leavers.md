# KNOWN-25: unused keys blocked rotations, and leavers left no margin

- **Found by:** earlier reviews of the rules, which this journal records.
- **How it showed:** Eight owners of 25 named keys that no node held, and nothing rotated. With 7 of 30 keys lost, five signers left, and one more loss froze custody.
- **Cause:** Naming a key made its operator silent. Leavers went until the rest had exactly the threshold.
- **Fix:** Rules version 4 records the seated key's heartbeats. An election needs live keys with the threshold of its elected weight, and a requested leave also the margin,
  unless it does not bring them closer to the threshold. Lagging keys count.
- **Cost:** A running signer cannot leave while 25% of the remaining weight is silent.
- **Test:** `TestUnusedNewKeysBlockNoRotation` and `TestOnlyARequestedLeaveWaitsForTheLiveMargin`.
- **Open:** keys that are lost after their confirming heartbeats can be under 30% of the old set and over 30% of the new one. No rule can observe that loss, and the same loss
  one block later freezes custody under any rule. `TestKeyLossAfterAnElectionsConfirmationIsExpectedToFreezeCustody` shows it.
