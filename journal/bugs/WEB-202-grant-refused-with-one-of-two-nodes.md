# WEB-202: with one of two nodes halted or down, no key could be granted

**Found by:** A model that reran the script of LEADS-2. The fix of WEB-85 caused it.

**How it showed:** `grantTradeKey` threw `NetworkError`, although one listed node was live.

**Cause:** Only live and current nodes voted, and a grant needed two votes.

**Fix:** The rule of CLIENT-190. A node that may lag votes with the ledger's head, so a halted one votes too. If no second node votes, the grant or file is anchored to the claimed chain's last final block.
The ledger then refuses an overstated height, and the grant's transaction expires if the height is understated by over 200 blocks.

TypeScript does not anchor with one listed node, because its periods are times and that node could falsify the interval instead.
An outdated node votes only with a height above its own. Without that condition, a property test combined an understating liar and a node that was cut off together with its ledger endpoint.
Two first versions failed on real nodes: release 4d932fe refuses `fresh=true` and has no genesis in its status, and a chain of under two blocks needs its start block as the anchor.

**Cost:** A third request to a node that may lag, and one for the anchor. A grant waits 0.5 s for a silent second node.
A grant that must create the key's account is a payment, so without a second node it executes and throws `OutcomeUnknown`.

**Open:** A grant is still refused without a second vote if the interval is neither the last confirmed one nor, for a new client, 3 s. No anchor proves an interval (CLIENT-110).
"expected failure WEB-202" in `chain-clock.test.ts` shows it.

**Tests:** "with an anchor, if the second node has no vote", "if the second node is outdated but reaches the ledger" and "two lagging nodes that are not stale" in `chain-clock.test.ts` fail without the fix.
The tests that expected the refusal now expect the anchor. A test in `trading.test.ts` that repeated one of these cases against a real 1.5 s timeout was removed.
