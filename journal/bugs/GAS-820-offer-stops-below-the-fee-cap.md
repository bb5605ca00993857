# GAS-820: an offer stops up to 10% below `--fee-cap-gwei`

**Found** by a model that tested the fix of [GAS-811](GAS-811-bundle-neither-raised-nor-cancelled.md), which did not cause it: release 0.5.0 does the same.
With `--fee-cap-gwei 240`, a small bundle was raised to 231 gwei and stayed there for 15 blocks at a base fee of 236, ahead of all later bundles. No log line named the cap. With the default cap, it kept rising.

**Cause.** geth requires 10% more of a replacement or a cancellation, which the cap excludes. `replaceTransaction` raises by 15% even if that leaves no room for another step.
By reading, batches have the same fault, and the default cap has it from 909 gwei. Neither was run.

**Open.** No fix was built. The last possible replacement could offer the whole cap.

**Test.** `TestExpectedFailureWaitingOfferReachesTheCap`.
