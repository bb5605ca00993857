# OPS-30: under rules version 3, a lost key was never replaced while custody paid late

- **Found by:** a model that tested the mitigation of OPS-2.
- **How it showed:** With one slow signer and a withdrawal in every block, the new key's node sent no heartbeat for 200 blocks.
- **Cause:** It deferred its heartbeat whenever a batch was late, which was in every block.
- **Fix:** It sends the heartbeat if the head executed a batch and no suspension could rely on its seat, even if every signer that is not healthy were late.
  `operator status` names the wait.
- **Limit:** It still waits while payouts are late and such a suspension is possible, or its seat is suspended. There a heartbeat can freeze custody (CORE-3), and
  version 3 cannot change. Any block without a late batch ends the wait, and version 4 has none.
- **Test:** `TestVersion3NodeWithoutItsElectedKeySendsHeartbeatsWhileCustodyPaysLate`.
- **Open:** `ops30_suspended_lost_key.py` shows the limit with a suspended seat, and passes under version 4. The node cannot know that the payouts of the next 25 blocks will need
  no further suspension, and one heartbeat makes the lost key look healthy for that long. A pause of the withdrawals ends the wait.
- **Failed attempt:** Sending the heartbeat for a suspended seat too, whenever the head has executed a batch. The script then passed in 2 of 2 runs.
  But if the slow signer has 9.6% and the stopped one 20%, the rules then suspended the slow signer. Custody paid 4 COIN, and was still stalled 73 blocks later, with 67% signing.
  Without the attempt it paid 247 COIN and kept paying (one run each).
