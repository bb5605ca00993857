# SHARE-701: a spare key confirmed a backup, and a paid withdrawal was lost

- **Found by:** a model that tested the fix of [ROLE-700](ROLE-700-successor-has-no-share.md), which had accepted this cost.
- **How it showed:** A spare key handed its account to two keys beside a running exchange. After a power loss, the ledger started from a recent backup while the nodes were down.
  One report of such a key resumed it from block 38, although block 45 was final (L18). Release 0.5.0 waited in the same script, because custody had sent last.
- **Cause:** A claimant could confirm any head under an hour old. It could also confirm one of any age between its handover and custody's next checkpoint, and it chooses the time of that handover.
- **Fix:** A claimant counts only if custody sent nothing in the 2 minutes before a recent head, or in the hour before an older one. The claimant's handover no longer shortens that period.
- **Cost:** Thieves who keep sending block a resume again, as in CORE-305, until the ledger's operator sets `--witness`. That loses nothing and can be repaired afterwards, unlike a replaced block.
  The ledger [cannot tell the two cases apart](../ledger-custody-succession.md#what-the-ledger-cannot-know), so one of them must fail.
- **Open, in OPS-300:** a backup from an outage of the signers, and any backup that thieves confirm.
- **Test:** `TestClaimantConfirmsAResumeOnlyIfCustodyWasIdle` has both sides of both limits. It replaces a test that expected a resume while custody was sending.
