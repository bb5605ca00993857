# CHAIN-3: on an EVM chain, a call that lost its sequence number never failed

**Found by:** A model that tested 699c950e.

**How it showed:** Two processes with one key sent an order before the same block. One waited for its whole timeout, and ended as unconfirmed (C4, C25).

**Cause:** Only the account table could make the refusal final, and a deriver's is empty.

**Fix and tests:** Those of [CALL-9](CALL-9-conflict-never-final.md).
