# LEDGER-67: an orphan from a lagging upstream made a correct mirror refuse its blocks

**Found** by a model that tested the ledger's fixes. A mirror's fallback missed a fork of depth 2, and the ledger stopped.
The mirror then answered every block request with 503, and advised emptying its directory.

**Cause.** The fix of LEDGER-63 took any signed block without a parent in the mirror's tip as proof of another chain. The fallback sent an orphan.

**Fix.** Forks and splits keep the timestamp of each height. So such a block counts as proof only if the tip has a block of that height with another timestamp.
The upstream's `HeadHeight` cannot decide it: it is not signed, and a mirror reports its upstream's height before it has applied a fork.

**Limits.** A recovered chain with equal timestamps was not detected, which is LEDGER-74. An upstream that serves abandoned blocks makes a correct mirror refuse
until another upstream confirms its chain (`TestContradictedMirrorRefusesAcrossRestartsUntilItIsConfirmed`). That is intended: both branches are signed,
and nothing signed says which one the operators kept. Preferring the later timestamp would keep a branch that was abandoned for its wrong clock.

**Test.** `TestMirrorServesItsBlocksAfterAnUpstreamSendsAnOutdatedBlock`. The tester's script failed before the fix, and passed 3 of 3 runs with it.
