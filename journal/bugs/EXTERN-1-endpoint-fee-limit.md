# EXTERN-1: a short congestion stopped payouts until a restart

**Found by:** A model that tested 699c950e.

**How it showed:** After 12 congested blocks, each relay kept a batch that geth's default `--rpc.txfeecap` refused.

**Cause:** The wallet repeated a refused transaction unchanged. The tests' geth had no limit.

**Fix:** The wallet lowers its limit by an eighth after each such refusal, and signs the call again. It does the same at the current price after `insufficient funds`, and forgets a limit after 64 blocks. It reads no number from the message, because geth rounds it. The launch refuses an endpoint whose limit excludes a batch at the present price. The devnet and the tests run geth with its default limit. Only scenarios raise it, to 5 ether: their traffic raises the base fee to 200 gwei, at which a full batch costs 3 ether.

**Cost:** With the default limit, batches wait while the price exceeds 52 to 59 gwei, and the log says so. A lower gas limit for small batches would raise that bound, and was not built.

**Test:** `TestOfferDuringCongestionRespectsTheFeeLimitOfGeth`, `TestTransactionThatTheBalanceDidNotCoverIsSignedAgainAtALowerPrice`, `TestBaseFeeAboveTheFeeLimitIsReportedWithItsCause` and `TestLaunchRefusesAnEndpointWhoseFeeLimitExcludesABatch`.
