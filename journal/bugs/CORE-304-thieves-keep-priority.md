# CORE-304: after a theft, the thieves stopped the successor's payouts

**Found by:** A model that tested 699c950e.

**How it showed:** They queued 160 transactions of the former custody, each with 500 transfers. A successor's withdrawal was unpaid after 120 blocks (L4).

**Cause:** `ledger init` fixed the priority accounts, and all of them executed in arrival order.

**Fix and tests:** Those of [OPS-300](OPS-300-former-custody-keeps-its-role.md), and then [ROLE-700](ROLE-700-successor-has-no-share.md). Thieves can still take half of the slots until `--witness` is set.
