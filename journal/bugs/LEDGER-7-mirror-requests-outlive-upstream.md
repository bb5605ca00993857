# LEDGER-7: a mirror refuses queries for a minute after a failover

- **Found by:** a model that tested the ledger.
- **How it showed:** 128 queries waited at a lost replica and held every slot, so all others got 429.
- **Cause:** Forwarded requests did not end when the mirror left their upstream.
- **Fix:** They end with it. Queries and submissions are repeated at the next upstream.
- **Cost:** A submission may reach the ledger twice, as it already can through a follower.
- **Test:** `TestMirrorRepeatsTheRequestsThatWaitAtAnUpstreamThatItLeaves`.
