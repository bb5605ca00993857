# CLIENT-131: A stream returned to a node that had refused it, and never tried the third

**Found by:** A model that read TypeScript's count of `cursor_expired`, and a model that tested CLIENT-120 and WEB-122.

**How it showed:** The first node was at `--subscribers-max`, the second was stale, and the third was healthy but farther away. Neither client reached the third (C8).
If the first node refused a cursor instead, each of its refusals counted as another node's, and the stream ended with `cursor_expired`.

**Cause:** A stream left a stale node for the first node that answered a probe, also if that one had just refused it.

**Fix:** A stream tries every listed node before it repeats one, and ends with `cursor_expired` only once it has tried each since the first refusal. The tester's script passes in both clients,
also with a paused second node. A node that is down or stale at its turn counts as tried, since otherwise the stream might never end.

**Tests:** `TestStreamTriesEveryNodeBeforeItRepeatsOne`, and "a stream passes a stale node and reaches the third" in `stream.test.ts`, fail without the fix.
