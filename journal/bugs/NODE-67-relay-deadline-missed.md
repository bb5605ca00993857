# NODE-67: a batch misses G4's relay deadline in the simulation

**Open.** The cause is unknown, no fix has been tried, and it has not been shown on real processes.

**Found** by simulation seed 1437. Ten of 13 signers go silent, and return one by one amid partitions, a lying mirror, a lost ledger link and a fork.
The batch of block 70 is not pending before block 74, although the checker finds a threshold that can use the relay.

The seed passed at 0ec5444, and fails at 2fe7246 and f778060. A change between them caused the bug, or only altered this seed's run.

**Test.** `TestMissedRelayDeadlineIsFoundWithNothingPlanted` is an expected failure.
