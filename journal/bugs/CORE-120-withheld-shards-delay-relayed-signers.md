# CORE-120: a payout missed the relay's deadline beside a signer that withholds shards

- **Found by:** simulation seed 7 with 14 signers and `LosesKeys`. It has not been shown on real processes.
- **How it showed:** Three signers lost their ledger link in a partition. Of their two peers with a link, one withheld shards.
  They stayed over an interval behind for two blocks, so the batch of block 36 was not pending before block 38 (G4).
- **Cause:** Not traced. By reading, they asked the withholder in every round of requests, which NODE-111 also describes.
- **Fix:** None of its own. With the fix of NODE-111, the seed has the same faults up to block 37 and meets the deadline. Its faults differ from there on.
- **Test:** `TestLostKeysFreezeNoCurrentVersionWithNothingPlanted` runs the seed.
