# LIMIT-14: A maker's own topics exceed its rate of stream bytes (open)

**Found by:** A model that tested the fix of [LIMIT-12](LIMIT-12-uncharged-stream-bytes.md), which caused it. It was in no release.

**How it showed:** At 150,000 quotes a second, the updates of one address fell 4 s behind, and a connection ended.

**Cause:** A replaced quote is two orders in its maker's topic, so the 200,000 a second that a gateway carries are about 1 Gbit/s of JSON. One client gets half of that.

**Failed attempt:** The first copy of each account update counted a third of its size. The chain bounds those copies, and further ones still counted in full.
[LIMIT-3](LIMIT-3-makers-topics-grow-the-heap.md)'s script ran alternately on a busy machine, with five makers at one address and a gateway with two cores:

| | Without | With |
|---|---|---|
| 200,000 quotes a second: makers' connections that ended from 15 to 32 s | 6; 6 | 0; 3 |
| The same runs: another client's failed reads, of 60 | 2; 1 | 5; 5 |
| 400,000 quotes a second: those reads | 21; 0; 15 | 16; 13; 5 |

Makers gained, but the other client lost more reads in both runs at the rate that matters, and six or seven connections still ended at the start. So it was not kept. It is worth trying again once LIMIT-3 is fixed.

**Test:** `TestExpectedFailureDefaultStreamRateCoversTheAccountTopicOfAFullGateway`.
