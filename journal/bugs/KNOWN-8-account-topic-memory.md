# KNOWN-8: Account topics had no total memory bound

**Found by:** The journal listed it.

**How it showed:** 32,000 topics added 1,206 MiB, which scales to 36 GiB at 30,000 connections.

**Cause:** Each topic kept two copies of its snapshot, and only each client's topics were counted. Unsent messages were bounded only in number, although one outcome can take 1 MB.

**Fix:** A topic keeps a hash of its content, and is read again for a new subscriber. Topics and unsent messages share 512 MiB, beyond which the client that holds most loses a connection. The same 32,000 topics now add about 200 MiB, of which 100 MiB remain with shared topics only. With 16,000 connections of 32 topics each, the gateway kept about 8,200 and took 1,566 MiB. The first script multiplies the growth at 1,000 connections by 30, so it cannot see this bound.

Refusing topics beyond a small total was rejected: six addresses could then keep every bot from subscribing.

**Cost:** A second subscriber of a topic waits for a read. Each read encodes the snapshot once more if it is unchanged.

**Tests:** `TestAccountValueIsNotKeptAndIsReadAgainForANewSubscriber`, `TestClientThatHoldsMostStreamMemoryLosesAConnection`.
