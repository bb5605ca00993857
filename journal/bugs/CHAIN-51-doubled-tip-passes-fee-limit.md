# CHAIN-51: a doubled tip passed the fee limit, and `verify` refused a working endpoint

**Found by:** A model that tested the fix of CHAIN-32, which left this case.

**How it showed:** geth had a least tip of 40 or 50 gwei and its default fee limit, which allows 59.6 gwei for a batch. After one wallet had tipped 200 gwei, `kaldera-evm verify` refused it.

**Cause:** The wallet doubled a refused tip of 32 gwei, and kept 64 gwei as the endpoint's least tip.

**Fix:** If the doubled tip exceeds a fee limit, the search goes on from the last refused tip, in steps of an eighth.

**Cost:** A few more refused submissions at such an endpoint. A least tip within two steps of the fee limit can still be refused.

**Test:** `TestLaunchAcceptsALeastTipAboveHalfTheFeeLimit`.
