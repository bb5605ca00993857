# NODE-181: another account's grant makes an account without orders look unused

Fixed: no grant counts any more, only [what the key has signed](../trade-keys.md#a-key-file-without-an-account). The rest describes release 5461ec3.

- **Found by:** a model that tested the clients on real processes.
- **How it showed:** Another account granted the address for 5 blocks. Its `cancel-after` and empty `cancel --all` then failed with `unused_account` while it had no accepted order
  in the retained history, although the switch was set. The page did not send the switch.
- **Cause:** A grant needs no consent of the key. So such an account and a funded trade-only key that lacks `--account` have the same state and history, and C16 requires the error for the second.
  A valid grant did that in c6e7c95 too. The fixes of CLIENT-140 extend it to expired and revoked grants, so one account can now mark any number of addresses until the history prunes the records.
- **Failed attempt:** A key counted only if it had sent a delegated operation, which a new history table recorded, or if its granting account had open orders, now or when the grant was deleted.
  It was built and not kept. The expected failure then gave the right answer, but:
  - It breaks C16 for a key that has lacked `--account` from its start while its account has no open order. In `TestSubmittedOrSettledSwitchOfATradeKeyIsNoSuccess`,
    `tx submit` of such a key's switch exited with 0. That switch protects none of the account's later orders.
  - It does not stop the foreign grant. After the granting account placed one order, the granted address was unused again.
  - Of 15 tests of trade keys, the switch and cancel-all beside the two expected failures, 5 failed: that one, `TestRejectedOrderIsNoUseOfATradeKey`, and CLIENT-140's `TestExpiredTradeKeyIsUnusedUntilItHasAnOrder`,
    `TestTradeKeyWithADeletedGrantIsUnused` and `TestRevokedTradeKeyIsUnusedOnlyAfterTheBackfill`. It was not run on separate processes.
- **Why no rule on the node can fix it:** The expected failure and `TestRejectedOrderIsNoUseOfATradeKey` both have one grant and one deposit, and need opposite answers. The second adds only a rejected order,
  which C16 does not require. The false error is the safer of the two, and naming the account avoids it.
- **The page:** After that refusal, or if a backfilling node cannot answer, its form offers a confirmation that the address is the trading account, which skips the check as `--account` does. "another account's grant does not keep the owner" in `web/e2e/account.test.ts` shows it.
- **Not tried:** A key's consent to its grant, which changes the protocol.
- **Test:** `TestForeignGrantDoesNotMakeAnAccountUnused`, an expected failure.
