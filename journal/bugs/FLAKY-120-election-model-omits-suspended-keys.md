# FLAKY-120: the election's property test omitted the weight of suspended keys

- **Found by:** a random run of `TestElectionIsSafeUnderFailuresAndSettlesAfterThem`.
- **How it showed:** The test counted 35,000,000 for the running nodes of a new set, whose threshold was 35,000,001.
- **Cause:** A suspended signer's node had been repaired. Under rules version 4 its key keeps 30% of its weight in custody's authority, but the test counted 0.
- **Fix:** The test sums the weights of the authority, which are the ones that the ledger compares with the threshold. The failing input passes. The rules are unchanged.
