# NODE-111: a batch misses G4's relay deadline in the simulation

**Open.** The cause is unknown, no fix has been tried, and it has not been shown on real processes.

**Found** by simulation seed 7778 at d3c300f. Amid a partition and a lost ledger link, a fork and an emptied node leave three batches outstanding.
The batch of block 75 is not pending before block 77, although the checker finds a threshold that can use the relay.

The seed passes at 4ae1d09. A later change caused the bug, made the check stricter (b78f11d), or only altered this seed's run.

**Test.** `TestMissedRelayDeadlineIsFoundWithNothingPlanted` is an expected failure.
