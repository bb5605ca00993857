# CLIENT-212: A fork between two history pages repeated and omitted records (partly fixed)

**Found by:** A model that tested the clients suspected it, and two others reproduced it.

**How it showed:** Two blocks that were not final held 1,800 trades, and a fork reordered them between two pages. `kaldera trades` and TypeScript's `fetchTrades` each listed 100 trades twice and omitted 100 others (A1).

**Cause:** A cursor is a height and an index in that block. Both clients checked the chain only between pages of open orders.

**Fix:** While the last record is above the first page's final height, a page of another block must descend from the first page's block. Otherwise `CollectPages` and `ListTakerFills` return `ErrUnavailable`,
and TypeScript's history methods throw `NetworkError`. A failover to a node that lags has the same result.

**Cost:** One list of blocks for each such page, and an error where a fork or a failover meets one.

**Still open:** A caller that passes cursors itself, such as the page, gets no error. A block hash in the cursor would let the node refuse it. That was not built:
nodes of earlier releases refuse a longer cursor, and the page keeps its cursors and would have to drop them after such a refusal.
TypeScript's `fetchOrder` sums the fills of several pages without this check. It reports a cost only if they add up to the filled quantity.

**Tests:** `TestCollectPagesContinuesARecordThatIsNotFinalOnlyOnItsChain`, and "a history list continues a record that is not final only on its chain" in `moving-pages.test.ts`, fail without the fix.
`TestHistoryCursorOfAReplacedBlockRepeatsNoRecord` is the expected failure.
