# REPLICA-33: one header by the present key started a handover without approvals

**Found by:** A model that tested the fixes of 699c950e. The fix of REPLICA-6 had caused it.

**How it showed:** `producer-next.key` was on the replica, and no signer had approved it. A header by the present key, posted to `/v1/heads`, made the ledger hand over at once (L21).

**Cause:** The leader repeats a final handover that it is shown. The header had one to the next key, and a second back to the first key, which vouches for all before it. So the next key had signed nothing.

**Fix:** `recordLostKey` requires that the shown key has signed the header, or the handover that follows its own.

**Cost:** None.

**What remains:** Whoever holds both keys, and has put the next one on every replica, can sign such a header. The blocks do not record the approvals, so nothing distinguishes it from a real one.

**No fix is possible in the ledger:** Whoever can write to every replica can also start it with `--witness` and an account of its own, whose approval then counts.
`TestExpectedFailureOperatorOfTheReplicasNeedsTheExchangesApprovalsForAHandover` does that without any shown header, so no check of one can help. Only nodes could enforce approvals,
and header version 2 has no field for them. Accepting only a header of an earlier epoch was considered; after the first resume, the forger picks one.

**Test:** `TestOnlyAHeaderOfTheNextKeyStartsAHandoverWithoutApprovals`.
