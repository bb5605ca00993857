# CLIENT-65: `tx settle` never decides a consumed sequence number with nodes of c6e7c95 (open)

**Found by:** A model that tested the fix of RECORD-60 on real processes. It is a regression of that fix.

**How it shows:** With one node of c6e7c95 and one current node listed, each settlement ended as `unconfirmed` after 12 blocks, in 2 of 2 runs.
It decided with both nodes upgraded, and at 2fe7246, in one run each. No answer was wrong.

**Cause:** `consumeSequence` needs `refusal.final` for its no-op, from two nodes if several are listed. Earlier releases never set it.

**No fix yet:** It was found too late for a change of the proof to be tested. The fix of RECORD-60 stays, because that bug gave wrong answers.

**Left to try:** `consumeSequenceOnLedger` needs no such field, but runs only for a halted node. It could be the fallback, also for accounts beyond a node's table.

**Test:** `TestSettlementDecidesAConsumedSequenceNumberWithoutAFinalRefusal`, an expected failure.
