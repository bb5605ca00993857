# LEDGER-240: a silent upstream kept an emptied mirror from forwarding heads

**Found** by a tester (a model), as the rest of LEDGER-231. One replica was paused, and two were recovered from backups. The signers reached them only through a mirror with an empty directory.
In 3 of 3 runs the ledger replaced a final block that the signers had.

**Cause.** The mirror opened its port after its first probe, which waited 10 s for the silent upstream. That is the whole head check.

**Fix.** The first probe ends after 1 s. Later probes keep their 10 s.

**Test.** `TestNewMirrorForwardsHeadsAfterTheSilenceTimeout`. On real processes, the signers stopped the ledger in 3 of 3 runs.

**Cost.** A new mirror whose upstreams need more than 1 s answers 503 until its next probe succeeds. It logs `forwarding heads` then, and `serving the ledger` only once it serves blocks.
