# EXTERN-3: `waitForWithdrawal` hung behind a wallet's cache

**Found by:** A model that tested 699c950e.

**How it showed:** With the block cache of MetaMask, a paid withdrawal was still pending after 60 s.

**Cause:** The cache keeps the block `finalized` until a request for the latest block has seen a new one, and the verifier sent no such request.

**Fix:** `EvmEndpoint.getBlock` calls `eth_blockNumber` before each read of that tag, so every reader is covered.

**Cost:** One more request for each such read.

**Test:** "the finalized block advances behind a cache ..." in `web/client/test/evm.test.ts`, which fails without the fix.
