# CLIENT-35: the Go client left a second silent node late

**Found by:** A model that tested the clients.

**How it showed:** Two nodes in a row each sent one line of a call's response and then went silent. The client left the second after up to 12.9 s, against the promised 7 s, or 11 s while awaiting finality.

**Cause:** `computeDeadline` multiplied its margin of 1.25 to 2.5 s by `1+silenceCount`, up to 8 s, and added it to the interval that the node announced.

**Fix:** The margin still grows, because an overloaded gateway's late lines look like silence, but only until the whole wait is 6.5 s.

**Cost:** A call that has met several silent nodes waits at most 6.5 s for a first line, instead of 9 s. In the overload of [API-63](API-63-overloaded-node-left-late.md), 2fe7246 completed
54,158 and 56,704 calls, and a build with this and later fixes 59,888 and 51,355. That is within the noise.

**Test:** `TestEachNodeThatGoesSilentAfterALineIsLeftInTime`, which fails without the fix.

**TypeScript:** Not affected, because its margin is a constant 1 s. In 16 calls on real nodes, it left the first silent node after 4.8 s and the second after 9.0 s. The page has one node.
