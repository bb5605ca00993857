# CLIENT-1: A call returned another call's error

**Found by:** A model that tested the trader's write path.

**How it showed:** Calls shared an errgroup. A paid withdrawal returned its sibling's refusal and was repeated, and `CancelAll` panicked.

**Cause:** Calls returned `context.Cause`, and the error's type was then read as the outcome.

**Fix:** `getContextError` wraps `ctx.Err()` and keeps only the cause's text. Only a submission's own error counts as a failure.

**Cost:** `errors.Is` no longer matches a custom cause, except from `Subscribe`.

**Tests:** `TestCauseOfAContextIsNotTheOutcomeOfACall`.
