# A statement called an operator's fees a bond release

**Found by:** A model that tested 699c950e.

**How it showed:** The fees that a closing or the release of a bond credits had the type `bond_release`.

**Cause:** The history took every credit without an operation for a bond.

**Fix:** The event says whether it credits fees, and those have the type `fee_claim`. No state or hash changes.

**Cost:** Records that an earlier release has stored keep their type.

**Test:** `TestFeesThatNoOperationClaimedAreNoBondRelease`.
