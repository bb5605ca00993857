# NODE-181: another account's grant makes an account without orders look unused (open)

- **Found by:** a model that tested the clients on real processes.
- **How it showed:** Another account granted the address for 5 blocks. Its `cancel-after` and empty `cancel --all` then failed with `unused_account` while it had no accepted order
  in the retained history, although the switch was set. The page did not send the switch.
- **Cause:** A grant needs no consent of the key. So such an account and a funded trade-only key that lacks `--account` have the same state and history, and C16 requires the error for the second.
  A valid grant did that in c6e7c95 too. The fixes of CLIENT-140 extend it to expired and revoked grants, so one account can now mark any number of addresses until the history prunes the records.
- **Rejected, by reading:** Counting only a key that has sent a delegated operation. A bot that has lacked `--account` from its start has sent none, and would be told that no order is open
  while its account's orders are. The false error is the safer of the two, and naming the account avoids it.
- **The page:** After that refusal, or if a backfilling node cannot answer, its form offers a confirmation that the address is the trading account, which skips the check as `--account` does. "another account's grant does not keep the owner" in `web/e2e/account.test.ts` shows it.
- **Not tried:** A key's consent to its grant, which changes the protocol.
- **Test:** `TestForeignGrantDoesNotMakeAnAccountUnused`, an expected failure.
