# OPS-160: `operator status --until signer` ignored a sealed rotation

- **Found by:** a model that tested the operators' tools on real processes. It is a gap in the fix of [CUSTODY-3](CUSTODY-3-status-precedes-key-rotation.md).
- **How it showed:** The rotation from key A to B was sealed but stalled, and two of four owners returned to A. The command returned at once, so they deleted B.
  The rotation then seated B, and custody froze (O4, P6).
- **Cause:** `seated_key` came only from the active set.
- **Fix:** It names any key other than the current one that has the seat in the active set or in an outstanding rotation. The tester's script passes under rules versions 3 and 4.
- **Cost:** The command waits for both rotations.
- **Test:** `TestSeatedKeyIsThatOfASealedRotationAfterAReturnToTheActiveKey`.
