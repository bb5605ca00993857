# CONNECT-301: a rate limit kept a connector from starting

**Found by:** A model that tested 699c950e.

**How it showed:** Through a remote node, a connector with 12,000 filled orders never became ready.

**Cause:** One refused page discarded all earlier ones.

**Fix:** A page is tried five times, a second apart.

**Cost:** None.

**Test:** `TestRefusedPageKeepsTheEarlierOnes`.
