# NODE-120: a node returned at once to the endpoint that had just failed

- **Found by:** `TestFollowerReturnsToThePreferredEndpointSoonAfterBriefCongestion`, which counted one switch too many in 1 of 300 runs at 4f5887f.
- **How it shows:** The node follows the stalled endpoint for another 2 s (N9). It has not been shown on real processes.
- **Cause:** `abandonEndpoint` changed the active endpoint before it locked the failback's state. A probe in between saw no recent failure.
- **Fix:** Both changes happen under the lock.
- **Cost:** None.
- **Test:** `TestProbeDuringASwitchDoesNotReturnToTheFailedEndpoint`.
