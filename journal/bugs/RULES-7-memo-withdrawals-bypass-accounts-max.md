# RULES-7: withdrawals in memos bypassed `--accounts-max`

**Found by:** A model that tested 699c950e.

**How it showed:** At `--accounts-max`, 300 deposits with the memo `withdraw 1 COIN to ADDRESS` made custody create 300 accounts (L12).

**Cause:** The ledger inspected data operations, but no memo.

**Fix:** `protocol.InspectMemo` reads the memo of a transfer to custody, or to an account whose authority has owners. Its withdrawal's recipient must exist. Below `--disk-reserve`, cancels and withdrawals in memos are now admitted like those in data operations.

**Cost:** The ledger has no catalog, so below the reserve it also admits a withdrawal with an invalid amount, which the exchange refunds.

**Tests:** `TestStorageLimitsApplyToTheMemoOfADeposit`.

**What remains:** A closing pays the addresses that `deposit ADDRESS` credited. The exchange's own `accounts_max` bounds their number.
