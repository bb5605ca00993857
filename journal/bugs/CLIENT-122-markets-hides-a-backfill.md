# CLIENT-122: `kaldera markets` printed incomplete tickers without a mark

**Found by:** A model that tested the CLI.

**How it showed:** During a backfill, the 24-hour volume was 0 instead of 100.

**Cause:** The command discarded the tickers' coverage.

**Fix:** It prints the note of `kaldera trades`, and `--json` has `history`.

**Cost:** None.

**Test:** `TestMarketsOfABackfillingNodeAreMarked` fails without the fix.
