# LEDGER-85: a mirror left stream requests unanswered

**Found** by a model that tested the fix of LEDGER-68. After a failover to an upstream below the mirror's head, a stream request got no status in 30 s (2 of 2 runs).
With a lagging mirror as that upstream, it was a regression of that fix.

**Cause.** Subscribers waited until the new stream confirmed the chain or ended. A stream of keepalives does neither.

**Fix.** After 5 s without a confirmation, the mirror answers 503 until the upstream has reached its chain.

**Test.** `TestMirrorRefusesStreamsWhileItsNextUpstreamIsBelowItsHead`. Both cases of the tester's script passed, in one run each.
