# API-9: A starved node never sent `delayed`

**Found by:** A model that tested the read path.

**How it showed:** A signer with 5% of a processor applied a deposit, and the account's `portfolio` topic said nothing for 20 s.

**Cause:** The check ran only when a block reached the streams, which wait on a starved node.

**Fix:** A timer checks too. Once the streams have lacked a block of the node for 5 s, every account's value counts as delayed.

**Cost:** After such a lag, each of those topics is read again.

**Tests:** `TestValueIsDelayedWhileTheHubLacksTheNodesBlock`.
