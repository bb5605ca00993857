# GAS-811: a bundle just below the fee limit is neither raised nor cancelled

**Found** by a model that tested the fix of [GAS-801](GAS-801-large-bundle-blocks-a-gateway.md), which did not cause it. A bundle with a gas limit of 4.6 million offered 194 gwei, and the base fee rose to 198 gwei and stayed there.
The bundle blocked its gateway until the test ended, over 20 blocks later. With a base fee 15% above the offer, the relay cancelled it.

**Cause.** The fee limit admitted 198 gwei for that gas limit, so the relay did not cancel the bundle. But geth requires 10% more of a replacement, which the limit excluded.

**Fix.** The relay also cancels a bundle below the base fee if the fee limit admits no replacement with its gas limit.

**Cost.** That of GAS-801's cancellation. Nothing changes for an endpoint that refuses nothing.

**Test.** `TestBundleThatCannotBeRaisedIsPostedAgain` fails without the fix.
