# LEDGER-63: a mirror served abandoned blocks

**Found** by a model that tested recoveries. After `--abandon-lost-blocks`, a running mirror returned the abandoned blocks by height. Since 404bb0a it also streamed them during a head check.

**Cause.** Single blocks did not depend on the upstream. The head check's keepalives carried the head's height, which tells a subscriber that its own head is on the chain.

**Fix.** From a signed block that no fork explains (LEDGER-67) until an upstream confirms its chain, a mirror answers block requests with 503.
Those keepalives carry height 0 unless the replica has the subscriber's block among its newest.

**Cost.** A subscriber that is over two blocks behind counts as connected only after the head check. An operator must still empty the mirror.
LEDGER-68 has the cases in which no contradicting block arrives.

**Tests.** `TestMirrorServesNoBlockWhileItsUpstreamHasAnotherChain` and `TestKeepaliveDuringAHeadCheckConfirmsOnlyAKnownBlock`. Both cases of the tester's script pass.
