# WEB-2: `waitUntilFinal` resolved for a withdrawal that was finally rejected

A model that tested the TypeScript client and the page found it.

- **How it showed.** A fork dropped a deposit and included the following withdrawal again. No call reported the rejection, and `waitForWithdrawal` never ended.
- **Cause.** Nothing compared the final outcome with the one that a call had returned.
- **Fix.** `ReportedResults` does, and `waitUntilFinal` throws `ResultReverted`, also for a transaction that failed before the wait began. `waitForWithdrawal` throws if its payout was reverted, or if one of the newest 1,000 rejections is final and has its id.
- **Cost.** While a payout is missing, each round of `waitForWithdrawal` reads the rejections.
- **Test.** `web/client/test/trading.test.ts`, "waitUntilFinal throws once"; `web/client/test/failover.test.ts`, "waitForWithdrawal throws".
