# CALL-5: a running TypeScript client sent to a relaunched exchange

**Found by:** A model that tested 699c950e.

**How it showed:** An idle client with the old network id placed an order on the successor.

**Cause:** A greeting of another exchange selected HTTP, where the node still counted as verified.

**Fix:** Such a greeting fails the node and clears its verification. Each HTTP submission names the genesis in a header. A call ends as unconfirmed once a round of the nodes has found only other exchanges.

**Cost:** A page of another origin reads the network before each HTTP submission, because a node of 0.5.0 would fail the header's preflight.

**Test:** "nothing is sent to nodes whose streams name another exchange ..." and "over HTTP, a relaunched exchange ..." in `web/client/test/trader-stream.test.ts`, which fail without the fix. They replace a case that expected the fallback.
