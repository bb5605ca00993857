# OPS-260: `create-accounts` is slow or stops while the funding key is in other use

- **Found by:** a model that tested the fix of [OPS-16](OPS-16-create-accounts-pays-twice.md). It is the rest of that fix's regression against b2e4ccc.
- **How it shows:** With a ledger 40 ms away and another transfer every 3.5 s, the command had created 1,945 of 2,000 accounts when the tester's limit of 110 s ended it. No holder was paid twice.
- **Cause:** Any transfer of the funding key takes the sequence number that protects a listing, and each smaller batch waits for finality.
- **Attempt:** The smaller batches of OPS-16. Before them, that case created no account.
- **Test:** `TestCreateAccountsIsExpectedToFailIfTheFundingKeySendsATransferDuringEveryListing` is the expected failure.
