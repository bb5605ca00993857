# CLIENT-3: 48 unpaid withdrawals blocked a Trader's orders

**Found by:** A model that tested the trader's write path.

**How it showed:** An order hung while payouts stalled.

**Cause:** Requests that waited only for a payout counted toward the bound on requests.

**Fix:** They no longer count, and end once their transactions are final and their callers have left.

**Cost:** Each waiting withdrawal can hold a connection.

**Tests:** `TestUnpaidWithdrawalsDelayNoOrder`.
