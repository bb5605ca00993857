# REPLICA-1: no node objected to a resume from backups that precede a handover

**Found by:** A model that tested 699c950e.

**How it showed:** All replicas were restored from such backups. No report arrived, the runbook led to `recover --without-nodes`, and a final block with a paid withdrawal was replaced (G8, L18, L19). On the backups' former machines it needed no command.

**Cause:** The restored ledger signs its proposal with the retired key. `Reporter.answerProposal` refused that like a forgery, so the node neither reported nor relayed.

**Fix:** A proposal that verifies from the first key gets the node's heads without a signature, and is relayed. A retired key may have leaked, so its proposal gets no support, and never displaces an offer of the present key.

**Cost:** The holder of a leaked key can read a node's heads, which are public. A peer of release 0.5.0 counts such a relayed proposal as malformed.

**Test:** `TestProposalOfARetiredKeyGetsEachNodesHeadsAndNoSignature`, and `TestLeakedKeyHidesNoProposalOfThePresentKey` for the hazard.
`TestRandomRecoveryLosesAFinalBlockOnlyAfterSayingSo` finds it too, in seeded histories of forks, handovers and backups.
