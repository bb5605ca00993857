# OPS-305: a power loss stopped the successor of a closed exchange

**Found by:** A model that tested 699c950e.

**How it showed:** The ledger had not resumed after 80 s, and waited for the former signers (L10, L18).

**Fix and tests:** It is the same bug as [CORE-306](CORE-306-closed-exchange-stays-witness.md), and was fixed with [OPS-300](OPS-300-former-custody-keeps-its-role.md).
