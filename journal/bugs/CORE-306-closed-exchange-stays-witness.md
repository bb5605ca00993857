# CORE-306: a closed exchange stayed the witness for a resume

**Found by:** A model that tested 699c950e.

**How it showed:** A closed exchange's node still ran beside its successor. After a power loss, the ledger waited for its key (L10).

**Cause:** A closed exchange still sends checkpoints, and the witness was the priority account that had sent last.

**Fix and tests:** Those of [OPS-300](OPS-300-former-custody-keeps-its-role.md). OPS-305 is the same bug.
