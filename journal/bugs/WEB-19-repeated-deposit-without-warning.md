# WEB-19: the page repeated an unconfirmed deposit without a warning

A model that tested the TypeScript fixes left it as a lead.

- **How it showed.** A deposit was "Unknown". Submitting the same amount signed a second one at once.
- **Cause.** Only the review dialog of withdrawals and transfers asked `isInProgress`, and a deposit has no review.
- **Fix.** A deposit of an amount that is still in progress, in any tab, opens a confirmation.
- **Cost.** One click for an intended second deposit.
- **Test.** `web/e2e/faults.test.ts`, "a repeated deposit needs a confirmation".
