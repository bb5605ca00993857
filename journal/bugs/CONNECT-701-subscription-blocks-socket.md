# CONNECT-701: a waiting subscription blocked its socket

**Found by:** A model that tested the clients' fixes. The fix of [BOT-1](BOT-1-history-repeated-in-user-stream.md) caused it.

**How it showed:** During a start, a bot subscribed, sent an order on the same socket, and was killed. The lookup said that the order did not exist, and it then executed (K4).
After a crash, timely requests also failed for their timestamps.

**Cause:** The subscription waited for the start on the goroutine that reads the socket, so neither later requests nor the socket's end were read.

**Fix:** Each socket changes its subscriptions on a second goroutine, in order. Signatures and timestamps are checked when a request is read.

**Cost:** One goroutine for each socket. Behind 1,024 waiting subscription requests, the socket is not read.

**Test:** `TestSocketIsReadWhileItsSubscriptionWaits`.
