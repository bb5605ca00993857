# SHARE-701: a spare key confirmed a backup, and a paid withdrawal was lost

- **Found by:** a model that tested the fix of [ROLE-700](ROLE-700-successor-has-no-share.md), which had accepted this cost.
- **How it showed:** A spare key handed its account to two keys beside a running exchange. After a power loss, the ledger started from a recent backup while the nodes were down.
  One report of such a key resumed it from block 38, although block 45 was final (L18). Release 0.5.0 waited in the same script, because custody had sent last.
- **Cause:** A claimant could confirm any head under an hour old. It could also confirm one of any age between its handover and custody's next checkpoint, and it chooses the time of that handover.
- **Fix:** Only custody's threshold confirms a resume, as before ROLE-700's fix.
- **First attempt:** The claimant counted only if custody had sent nothing for 2 minutes before a recent head, or for an hour before an older one. That passed the script, but by its own test a spare key could still confirm a head from an outage of the signers.
- **Cost:** After a theft, a power loss stops the ledger until its operator sets `--witness`, as in CORE-305, also if the thieves are silent. That loses nothing and can be repaired afterwards, unlike a replaced block.
  The ledger [cannot tell the two cases apart](../ledger-custody-succession.md#what-the-ledger-cannot-know), so one of them must fail.
- **Open, in OPS-300:** any backup that thieves confirm.
- **Test:** `TestClaimantCannotConfirmAResume` replaces the tests of the removed rule.
