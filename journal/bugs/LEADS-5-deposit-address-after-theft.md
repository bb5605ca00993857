# LEADS-5: `fetchDepositAddress` returned the thieves' account

A model that tested the leads of earlier testers found it.

- **How it showed.** A client that stayed connected named the stolen address during the halt and after the relaunch.
- **Cause.** It returned the cached address without the checks of `deposit`.
- **Fix.** It makes the same checks, and takes `allowStalled`. `fetchDeposits` and `fetchWithdrawals` read the current address.
- **Cost.** Two requests for each address, and one for each list.
- **Test.** `web/client/test/trading.test.ts`, "fetchDepositAddress names no custody account".
