# EXTERN-4: a relay sent nothing on Polygon Amoy

**Found by:** A model that tested 699c950e.

**How it showed:** With the least tip of 25 gwei, the endpoint refused every batch and bundle.

**Cause:** The wallet offered `--tip-gwei`, and discarded a refused increase.

**Fix:** After such a refusal the wallet offers the endpoint's suggestion, or an eighth more, up to `--fee-cap-gwei`. It does not follow the suggestion otherwise, because that is a percentile of recent tips, which anyone can raise.

**Cost:** One refused request every 64 blocks.

**Test:** `TestNextBlockHasABatchOnEachAcceptedNetwork` and `TestWalletNeverExceedsItsCapForTheLeastTip`, on geth with those settings. No public chain was used.
