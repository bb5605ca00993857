# CORE-120: a payout missed the relay's deadline beside a signer that withholds shards

- **Found by:** simulation seed 7 with 14 signers and `LosesKeys`. It has not been shown on real processes.
- **How it showed:** Three signers lost their ledger link in a partition. Of their two peers with a link, one withheld shards.
  They stayed over an interval behind for two blocks, so the batch of block 36 was not pending before block 38 (G4).
- **Cause:** The withholder receives the others' shards, so it is the first to announce the block. The working peer waited one timeout for its shards, and
  then asked it, and not the ledger, for a second. The signers without a link waited out a third request to it. The fix of NODE-111 let the seed pass, but left these.
- **Fix:** An owner whose shards are overdue counts as timed out for that block. Requests to such peers alone delay neither the ledger's request nor one to a new holder.
  That applies only while under half of the shards are overdue, because more point to the node's own link.
- **Cost:** In a partition, the ledger can get a request one timeout earlier, and a slow owner's shards can arrive twice.
- **Test:** `TestWithholdingOwnerCostsSignersWithoutALedgerLinkOneTimeout` has the seed's partition, with links of 50 ms. Each block after the first took 2,571 ms
  without the fix and 1,171 ms with it. `TestLostKeysFreezeNoCurrentVersionWithNothingPlanted` runs the seed, and excuses nothing.
