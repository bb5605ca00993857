# CORE-14: departures left the present owners below the voting threshold

- **Found by:** a model that tested the core.
- **How it showed:** With 3 of 12 operators gone and one of them suspended, two others left, and no proposal could pass again.
- **Cause:** An election checked only the threshold of the active weight.
- **Fix:** That of [KNOWN-25](KNOWN-25-unused-keys-and-leavers.md), which counts the elected weight.
- **Cost:** The same.
- **Test:** `TestOnlyARequestedLeaveWaitsForTheLiveMargin`.
