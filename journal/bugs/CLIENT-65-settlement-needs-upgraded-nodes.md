# CLIENT-65: `tx settle` never decides a consumed sequence number with nodes of c6e7c95

**Found by:** A model that tested the fix of RECORD-60 on real processes. It is a regression of that fix.

**How it shows:** With one node of c6e7c95 and one current node listed, each settlement ended as `unconfirmed` after 12 blocks, in 2 of 2 runs.
It decided with both nodes upgraded, and at 2fe7246, in one run each. No answer was wrong.

**Cause:** `consumeSequence` needs `refusal.final` for its no-op, from two nodes if several are listed. Earlier releases never set it.

**Fix:** After 12 blocks of `sequence_consumed` without that field, the settlement falls back to `consumeSequenceOnLedger`. A final no-op with a later sequence number then proves the finality.

On real processes, the CLI of 4ae1d09 stayed unconfirmed with one old and one new node. With the fix it decided with those two in either order, with one old node, and with two, in one run each.

Another model then found the same failure with current nodes, for an account beyond their table of 524,288. Its script passed with the fix, in one run.

**Cost:** Such a settlement takes 15 blocks and one more no-op.

**Test:** `TestSettlementDecidesAConsumedSequenceNumberWithoutAFinalRefusal` fails without the fix.
