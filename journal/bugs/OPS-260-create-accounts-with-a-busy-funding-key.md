# OPS-260: `create-accounts` is slow or stops while the funding key is in other use

- **Found by:** a model that tested the fix of [OPS-16](OPS-16-create-accounts-pays-twice.md). It is the rest of that fix's regression against b2e4ccc.
- **How it shows:** With a ledger 40 ms away and another transfer every 3.5 s, the command had created 1,945 of 2,000 accounts when the tester's limit of 110 s ended it. No holder was paid twice.
- **Cause:** Any transfer of the funding key takes the sequence number that protects a listing, and each smaller batch waits for finality.
- **Attempt:** The smaller batches of OPS-16. Before them, that case created no account.
- **Fix:** The command lists each round of holders once. After a refusal it takes the next sequence number, and removes the holders that the blocks since then have paid. That replaces the smaller batches.
- **Cost:** It reads those blocks. It still ends after 10 consecutive refusals without a new account, but another transfer must now arrive in the short time between reading the sequence number and submitting.
- **Test:** `TestCreateAccountsPaysEachHolderOnceIfTheFundingKeySendsATransferDuringEveryListing` replaces the expected failure and the test of the smaller batches. The tester's timing was not repeated.
  `TestExpectedFailureCreateAccountsOutlastsATransferBeforeEachSubmission` shows what remains.
