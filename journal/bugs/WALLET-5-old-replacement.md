# WALLET-5: `tx settle` found no replacement older than 256 blocks

**Found by:** A model that tested the wallets' fixes.

**How it showed:** A transaction that its wallet had cancelled 300 finalized blocks earlier stayed unconfirmed.

**Cause:** Ethereum's API finds no transaction by its nonce, so the client read the last 256 blocks.

**Fix:** It then bisects the older blocks by the wallet's nonce, in about 30 requests. The result is only a block to read, so a wrong nonce cannot make it call a payment failed.

**What remains:** That needs an endpoint with old state. Another call that has consumed the nonce and reached the exchange may be the same call, sped up, so the client still only names it.

**Test:** `TestExpectedFailureOldCancellationEndsTheReplacedCall` requires both results.
