# LEADS-814: a closed second exchange stays a claimant

**Found** by a model that read bd14aac3. If 0.5.0 ran and closed a second exchange on the spare address, `kaldera_custody_priority` stays 0 for the first.

**Cause.** The ledger examines only custody's account, and never whether a claimant has closed. By reading, an idle claimant is skipped and costs no slot, but its former signers could still use its priority, so the metric is not false.

**Open.** No fix was tried. Dropping a closed and empty claimant would not be final, as in [OPS-800](OPS-800-closed-exchange-regains-the-role.md), because one payout can refill it. `--witness` ends the claim, and the upgrade steps say to set it.

**Test.** `TestExpectedFailureClosedSecondExchangeIsNoClaimant`.
