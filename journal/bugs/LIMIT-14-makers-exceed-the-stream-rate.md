# LIMIT-14: A maker's own topics exceeded its rate of stream bytes

**Found by:** A model that tested the fix of [LIMIT-12](LIMIT-12-uncharged-stream-bytes.md), which caused it. It was in no release.

**How it showed:** At 150,000 quotes a second, the updates of one address fell 4 s behind, and a connection ended.

**Cause:** A replaced quote is two orders in its maker's topic, so the 200,000 a second that a gateway carries are about 1 Gbit/s of JSON. One client gets half of that.

**Fix:** A client's first copy of an account update with over 40 records counts a quarter of its size. The chain bounds those copies, and further ones count in full.
The discount ends when the node's history is over two blocks behind the ledger, and returns 10 s later, because on an overloaded node that rate protects the other clients.

[LIMIT-3](LIMIT-3-makers-topics-grow-the-heap.md)'s script ran alternately on four cores of a busy machine, two of them for the gateway. The output kept at most seven ended connections.

| Quotes a second | | Before | After |
|---|---|---|---|
| 150,000 | Makers' connections that ended | 4; 5; 5; 5; 5 | 7; 1; 5; 4; 0 |
| | Another client's failed reads, of 60 | 0; 0; 0; 0; 1 | 13; 0; 3; 1; 0 |
| 200,000 | Makers' connections that ended | 7; 7; 7 | 0; 7; 7 |
| | Another client's failed reads, of 60 | 2; 0; 0 | 0; 0; 1 |

Each build had one run at 200,000 in which no update of the other client was over 0.3 s late. The old one ended at least seven connections in it, and the new one none. In most other runs the gateway fell seconds behind, which is LIMIT-3.

**Cost:** When a gateway falls behind, the other client may lose more reads than before: 18 against 3, of 480. A compiler ran on the machine during the run with 13.

**Failed attempts:** A discount that returned as soon as the history had caught up gave 10, 12, 0 and 0 failed reads, against 0, 2, 0 and 2.

Before that, the first copy of each account update counted a third of its size. The chain bounds those copies, and further ones still counted in full.
The same script ran alternately, with five makers at one address and a gateway with two cores:

| | Without | With |
|---|---|---|
| 200,000 quotes a second: makers' connections that ended from 15 to 32 s | 6; 6 | 0; 3 |
| The same runs: another client's failed reads, of 60 | 2; 1 | 5; 5 |
| 400,000 quotes a second: those reads | 21; 0; 15 | 16; 13; 5 |

Makers gained, but the other client lost more reads in both runs at the rate that matters, and six or seven connections still ended at the start. So it was not kept.

**Tests:** `TestDefaultStreamRateCoversTheAccountTopicOfAFullGateway`, `TestFurtherCopiesOfAnAccountUpdateCountInFull` and `TestStreamChargesItsClientForTheBytesOfLargeUpdates`.
