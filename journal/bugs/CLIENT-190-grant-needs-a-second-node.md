# CLIENT-190: With one of two nodes halted or down, no grant or unsigned file was possible

**Found by:** A model that reran LEADS-2's script. It is a regression of CLIENT-91's fix.

**How it showed:** `GrantTradeKey` failed after 30 s, although one listed node was live.

**Cause:** A grant needed the heads of two current nodes.

**Fix:** Two changes to [CLIENT-91's rule](CLIENT-91-false-height-postpones-controls.md):

- A node that is not current votes with the ledger's head, which it can still read.
- If no second node votes, the transaction is anchored to the final block of the claimed height, and a grant that is sent expires 200 blocks after that height.
  The ledger then refuses an overstated height, and one that is over 200 blocks too low. A no-op replaces a refused grant at once.
  The first version's no-op copied the false anchor, and so blocked later cancels.

An anchor proves no block interval. An unconfirmed one counts for a grant only if it equals the last confirmed one, or else 3 s.

**Cost:** One more request for such a grant, which fails if no block includes it within 200.
A grant that creates the key's account is a payment. It executes, but ends as unconfirmed after 30 s without a second live node, as in LEADS-2's script.

**Open:** On a ledger with another interval, a new client that reaches one of several nodes must give the period in blocks.
`TestExpectedFailureNewClientConvertsAGrantPeriodWithoutItsSecondNode` shows it.

**Tests:** `TestGrantThroughTheLastNodeSurvivesAFork`, the two tests `TestLedgerRefusesAGrant...` and `TestDeadlinesWithEveryCombinationOfNodes` fail without the fix.
On real processes, a grant with one of two nodes down took 0.9 s, and the ledger refused one from a height that was 1,000,000 too high. The CLIs of 4d932fe and c6e7c95 sign an anchored file.
