# CLIENT-804: a TypeScript cancel-all did not report a memo's order for a newly listed token

**Found by:** A model that tested the clients.

**How it showed:** The cancel-all overtook the deposit and succeeded, and the order rested.

**Cause:** The client took a market that its cached catalog lacked for no order.

**Fix and tests:** Those of [CLIENT-805](CLIENT-805-catalog-lacks-a-new-listing.md).
