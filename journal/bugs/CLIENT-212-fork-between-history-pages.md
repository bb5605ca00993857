# CLIENT-212: A fork between two history pages repeated and omitted records

**Found by:** A model that tested the clients suspected it, and two others reproduced it.

**How it showed:** Two blocks that were not final held 1,800 trades, and a fork reordered them between two pages. `kaldera trades` and TypeScript's `fetchTrades` each listed 100 trades twice and omitted 100 others (A1).

**Cause:** A cursor is a height and an index in that block. Both clients checked the chain only between pages of open orders.

**Fix:** While the last record is above the first page's final height, a page of another block must descend from the first page's block. Otherwise `CollectPages` and `ListTakerFills` return `ErrUnavailable`,
and TypeScript's history methods throw `NetworkError`. A failover to a node that lags has the same result.

For a caller that passes cursors itself, a cursor into a block that is not final carries 8 bytes of that block's hash, and a node with another block answers 410 `cursor_expired`. The page then returns to the last page whose cursor holds.

**Cost:** One list of blocks for each such page, and an error where a fork or a failover meets one. A node of an earlier release answers 400 to such a cursor, and its own cursors have no hash.

**Tests:** `TestCollectPagesContinuesARecordThatIsNotFinalOnlyOnItsChain`, and "a history list continues a record that is not final only on its chain" in `moving-pages.test.ts`, fail without the fix.
So does `TestHistoryCursorOfAReplacedBlockRepeatsNoRecord`.
