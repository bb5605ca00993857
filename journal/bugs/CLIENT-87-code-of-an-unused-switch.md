# CLIENT-87: `cancel-after` on an unfunded key advised a deposit

**Found by:** A model that checked a record of requests against every promise.

**How it showed:** The command failed with `insufficient_balance`, where cli.md says `unused_account`.

**Cause:** The CLI preferred the exchange's rejection code to `ErrUnusedAccount`.

**Fix:** A rejected switch of an unused account has the code `unused_account`. Orders and single cancels keep their codes.

**Test:** `TestTradeOnlyKeyTradesUntilItIsRevoked`.
