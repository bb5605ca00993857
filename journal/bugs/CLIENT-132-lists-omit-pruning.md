# CLIENT-132: The CLI's text lists did not mention pruning

**Found by:** A model that read the CLI.

**How it showed:** For a response with `history.pruned`, `orders --closed` said only that the account has no such order. `trades` and `lookup` also gave no notice.

**Cause:** The text output checked only `history.complete`.

**Fix:** The three commands name the first retained block.

**Test:** `TestListsOfAPrunedNodeAreMarked` fails without the fix.
