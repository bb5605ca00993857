# CORE-140: under rules version 3, a restore with a snapshot load discards a correct cross rate

- **Found by:** a model that reviewed the changes since 4f5887f, on a controller with a stepped ledger. It was not run on real processes.
- **How it showed:** A bid held KAL/USD at 1.050. The signer restored a correct rate and replayed 0 to 19 blocks. After the bid left, the price stayed at 1.050 instead of 1.000 (G5).
  It is CORE-65's snapshot case, which a4e958ac reintroduced when it deleted that test.
- **Cause:** The first report checked the backup, before the window could show the bid, and the result was final.
- **Fix:** The estimate still applies at once, but the discarded rate stays in the file as `unverified`. Each report checks it again until the window is full,
  or the market's price changes or is configured.
- **Not chosen:** Deferring the check. A configured source price that changes meanwhile would then enter the estimate.
- **Tests:** `TestRestoreAfterASnapshotLoadKeepsACorrectCrossRate`, and `TestResetAfterASnapshotLoadWaitsForAMajorityOfTheWindow`, now on the controller.
  `TestIdlePriceFollowsAConfiguredSourcePriceWhileARateIsUnverified` and `TestAskThatLowersAPriceAfterARestoreVerifiesNoOutdatedRate` cover outdated rates.
