# API-63: A client leaves an overloaded node late

**Found by:** A model that tested the clients.

**How it showed:** An overloaded gateway announced `next_update_ms` of 8,000 for a pending withdrawal. The Go client adds up to 2.5 s, so it misses the 7 s of go-client.md if that node dies.

**Cause:** `overloadedUpdateInterval` spares heartbeats, and keeps clients from leaving a node that is merely late.

**Attempt:** An interval of 4,400 ms meets the 7 s, but far more calls timed out, so it was dropped. The runs alternated, with 1,500 traders, a burst from 500 to 2,500 calls a second for 24 s,
and a timeout of 30 s. Three gateways and a busy loop shared one core. The generator ran late in every run.

| Interval | Completed, of 70,341 calls | Cancels that timed out |
|---|---|---|
| 8,000 ms | 55,929 and 54,183 | 537 and 1,500 |
| 4,400 ms | 39,700 and 39,033 | 3,674 and 3,650 |

**Second attempt:** 4,400 ms only for withdrawals and cancellations of all orders, which leaves orders and cancels late. Of 47,526 calls, 35,574 and 24,058 failed, against 29,224 and 29,106 without it.
The runs alternated, with 1,500 orders and cancels and 400 withdrawals a second for 25 s. Three gateways and eight busy loops shared one core, and the generator ran out of sockets in every run.
That excludes no harm, so it was dropped too.

**A load for the next attempt:** `bench traders` with 1,000 traders and 40 withdrawals a second had three gateways on one core, and the rest on two others. With 550 calls a second and 26 busy loops beside the gateways, no call failed.
With 1,000 and 30, 15,275 of 25,831 failed and the generator ran out of sockets. A valid comparison needs a load between these.

**Fix:** The clients now use the trader stream, on which a busy node announces a heartbeat of 4 s, and is left half a second after it has missed one.
Over HTTP, which the clients use only if a proxy refuses that stream, an overloaded node still announces 8 s, within the documented bound of `next_update_ms`.

**Tests:** `TestBusyNodeAnnouncesALongerHeartbeatAtOnceAndUntilItHasRecovered` and `TestBusyNodeIsLeftOnlyAfterTheHeartbeatOfItsStatus`.
