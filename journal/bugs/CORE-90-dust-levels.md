# CORE-90: Dust cost the price feed 35 ms in every block

**Found by:** A model that tested 699c950e.

**How it showed:** With a million price levels of dust on one side, each signer's feed took about 35 ms a block on three cores.

**Cause:** `findStandingPrice` copied the levels until they held the required depth, so a side that lacks it was copied whole in every block.

**Fix:** Each page of 64 to 128 levels keeps the sum of its quantities, and `book.DepthReader` adds whole pages. A level does not know its page, so the book only lists the changes,
and the next reader applies them. It lists at most 64 for each page that a reader has needed. Beyond that it drops the sums, and an ordinary side, whose depth is on its first page, lists none.
Undo passes through the same function, so a fork needs no case of its own. The feed's prices are the same.

**Options:** Sums in the feed, updated from the events, would cost the book nothing. But a missed kind of event would falsify them for good, and each fork would read every level again.
Marking a changed page and summing it again lets 8,000 scattered orders a block force the whole scan.

**Cost:** One comparison for each change of a level. `BenchmarkDustLevels` takes 0.2 ms.

**Tests:** `TestSearchOfAPriceDoesNotReadEveryLevel` counts the levels that are read, and replaces the expected failure. `TestDepthReaderAgreesWithTheLevels` compares the sums through splits, merges and undo.
