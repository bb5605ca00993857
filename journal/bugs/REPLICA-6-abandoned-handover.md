# REPLICA-6: after a handover was abandoned, no node halted and mirrors served the lost blocks

**Found by:** A model that tested 699c950e.

**How it showed:** After `recover --abandon-lost-blocks` on a backup that precedes a handover, the nodes stayed live and reported an abandoned withdrawal as paid (N6, L14). The ledger signed with the retired key.

**Cause:** Nodes and mirrors refuse the retired key's headers, as they must, because it may have leaked. So they got no proof of the loss.

**Fix:** A node or mirror that knows a handover and gets no block shows its headers to the leader. A leader whose chain lacks that final handover repeats it, if every replica holds the key. `ProducerKeys` accepts another sequence of handovers through the present key, and then the earlier headers that it vouches for. The usual checks then halt the node and contradict the mirror.

**Cost:** The ledger signs a few blocks with the retired key first. Without the later key it can only log an error, and the nodes stay stale. Nodes of release 0.5.0 stay stale too. An idle node of a ledger with a handover posts its heads each second.

**Test:** `TestAbandonedHandoverIsRepeatedAndTheMirrorRefusesItsBlocks`, and `TestOnlyThePresentKeyCanRepeatItsHandover` for the hazard.

**Rejected:** Refusing the recovery leaves no way to restart the ledger. Handing over whenever `producer-next.key` exists would use a key that the signers have not approved. Accepting any sequence that contains the present key was unsafe: the first key could append a handover back to itself, which vouches for all before it.

**Later fix:** A TypeScript client that had stored the abandoned handover refused every header after the repeated one. It now follows the rule of `ProducerKeys`, and stores the repetition.
The last two tests of `web/client/test/handover.test.ts` show that, and that no retired key gains by it.

**Also found, by reading:** An upstream with a leaked key could make a mirror refuse its blocks, by forging a header below the handover. Such headers now count only after the present key has repeated its handover (`TestRetiredKeyCannotContradictAMirror`).
