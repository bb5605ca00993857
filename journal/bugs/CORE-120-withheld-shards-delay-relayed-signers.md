# CORE-120: a payout misses the relay's deadline beside a signer that withholds shards (open)

- **Found by:** simulation seed 7 with 14 signers and `LosesKeys`. It has not been shown on real processes.
- **How it showed:** Three signers lost their ledger link in a partition. Of their two peers with a link, one withheld shards.
  They stayed over an interval behind for two blocks, so the batch of block 36 was not pending before block 38 (G4).
- **Cause:** Not traced. By reading, they wait one timeout for the withholder's shards, and another if they then ask it. The fix of NODE-111 does not change the run.
- **Test:** `TestLostKeysFreezeNoCurrentVersionWithNothingPlanted` logs it as an expected failure.
