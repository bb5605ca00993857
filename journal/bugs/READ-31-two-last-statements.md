# READ-31: a tag of the trader stream could end twice

**Found by:** A model that read the fix of STREAM-6, which caused it. Only a test has shown it.

**How it showed:** A fork and the finality of the new outcome fell into one update, whose `json` statement had `done`. The node then sent that statement again (A28). Both clients ignore an ended tag, but another may have reused it.

**Cause:** `replaceInclusion` did not end the wait.

**Fix:** It ends the wait with a statement that has `done`.

**Test:** `TestFinalOutcomeThatReplacesAnInclusionEndsItsTag`.
