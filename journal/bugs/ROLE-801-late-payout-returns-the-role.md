# ROLE-801: one payout to a closed custody returns the role to it (now part of OPS-800)

**Found by:** A model that [tested](../review-witness-and-lane-turns.md) the fix of [OPS-800](OPS-800-closed-exchange-regains-the-role.md), which did not cause it.

**How it showed:** Under rules version 5, the successor paid the closed custody once. A power loss then stopped the ledger, in both runs.

**Cause:** Those rules refund no late deposit, so the closed account is not empty. It keeps the role until its nodes have been stopped for a day.

**State:** It no longer applies, because that fix was [undone](../review-role-after-a-closing.md#decision-both-fixes-are-undone). The closed custody keeps the role with or without a payout, which is OPS-800.

**Test:** OPS-800's expected failure replaces this bug's.
