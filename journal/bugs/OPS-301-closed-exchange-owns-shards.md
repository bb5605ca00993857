# OPS-301: a closed exchange's keys kept owning shards

**Found by:** A model that tested 699c950e.

**How it showed:** An exchange of 100 signers closed, and a successor had 50. With full blocks, its withdrawals took a median of 3 blocks, and one run suspended 5 healthy signers (G7).

**Cause:** The shards were divided among the keys of all priority accounts, so the running signers owned too few to rebuild a block.

**Fix and tests:** Those of [OPS-300](OPS-300-former-custody-keeps-its-role.md). The script [needs an idle machine](../review-claimants.md#not-settled).
