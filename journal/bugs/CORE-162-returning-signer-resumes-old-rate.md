# CORE-162: a returning signer resumed a cross rate that had changed during its downtime

- **Found by:** a model that tested the fix of [CORE-95](CORE-95-restore-changes-idle-price.md) on real processes. With an empty disk it is a regression of that fix, d521a260. With a current file, b2e4ccc has it too.
- **How it showed:** Under rules version 3, one of four signers was down while narrow quotes moved KAL/USD from 1.00 to 1.06. It returned with the old rate, and another signer stopped.
  An ask at 1.00 stood and left, and the price was still 1.00 after 200 blocks (G5).
- **Cause:** The node trusted its last report at any age. It adopted a quorum's rate only from the state, which has none before version 4.
- **Fix:** The feed reads each elected signer's rejected rates from the applied blocks, so `clampToQuorum` works under every version.
  Those may lack a quorum. So if a quorum has reported over a heartbeat interval after the node's last report, it ignores the rates from that block, and estimates them as b2e4ccc did.
- **Failed attempt:** a6875fd0 kept those rates if they reproduced the reference prices. A second model showed that a bid at the reference price makes every lower rate pass that check.
  `TestLastReportBeforeADowntimeIsIgnoredIfABidHoldsThePrice` has that case.
- **Related:** By reading, the tester saw that one failed query for that block made the estimate permanent. The node now tries at three ledger heights, and a quorum's rate replaces an estimate.
- **Cost:** Until version 4 activates, one more pass over each block's transactions, beside the feed's sampling. A node without its file and without a ledger link sends its first heartbeat two blocks later.
- **Tests:** `TestSignerAdoptsACrossRateThatChangedDuringItsDowntime`, `TestLastReportBeforeADowntimeIsCheckedIfNoQuorumSendsCrossRates` and `TestTwoFailedReportQueriesChangeNoPrice` each fail without their part.
  The tester's script ends at 1.06, with an empty disk and with the file.
  `TestCrossRatesAreReadFromAReportThatPrecedesTheSnapshot` expected a rate that a quorum contradicts. It now expects another price pair of the same ratio, and still fails without the block.
- **Open:** [CORE-163](CORE-163-saved-rate-outlasts-downtime.md).

In `TestCrossRatesAreReadFromAReportThatPrecedesTheSnapshot` a quorum kept reporting after the report, so 544e1d7 made it fail. Its heartbeat interval now exceeds the snapshot's height.
Its assertion is unchanged, and it still fails if the report's rates are ignored.
