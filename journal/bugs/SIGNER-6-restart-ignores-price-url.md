# SIGNER-6: A restarted signer reported the default feed, and bids were evicted

**Found by:** A model that tested the signers of 699c950e.

**How it showed:** Half of the weight restarted before its `price.url` had answered. The price fell from 4 to 2.8 for one block, which evicted 3 of 10 bids.

**Cause:** The controller could not tell a source without a price from one that had not answered yet.

**Fix:** For its first six polls, a node repeats its last report for each market that had a configured price. It abstains if that report has expired, or if it has none and the source has not answered. Always abstaining would make the price stale whenever a third of the weight restarts.

**Cost:** A price that an operator removes from the file while the node is stopped lasts up to a minute longer, if the node also has a URL.

**Tests:** `TestRestartedNodeReportsNoOtherPriceUntilItsSourceAnswers` fails without the fix. The tester's script passes.
