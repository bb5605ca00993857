# OPS-302: a spare priority key took the custody role from a running exchange

**Found by:** A model that tested 699c950e, with `key rotate`. The fix of [OPS-300](OPS-300-former-custody-keeps-its-role.md) left the case of an authority with two keys.

**How it showed:** One transaction of the spare key gave it the priority, the shards, the confirmation of a resume and the approval of a producer key (L4, L10, L21).

**Cause:** The last handover to operators won, whatever the predecessor did. A key that was rotated early could also gain operators later.

**Fix:** Only the predecessor's account ends its role: it is closed and empty at the handover, or it stays silent for the following day. Only a candidate's first authority counts.
See [the design](../ledger-custody-succession.md).

**Cost:** A relaunch after a theft needs `--witness`, or a day in which the thieves send nothing. So does a launch that replaces one that never started.
[ROLE-700](ROLE-700-successor-has-no-share.md) has since given both sides a share. An exchange that is down for the whole day after a handover loses the role, until `--witness` names it.

**Rejected:** Refusing the export without `--witness`. It would break the relaunch that 0.5.0 documents, also where the thieves are gone. It [was built later](OPS-300-former-custody-keeps-its-role.md#the-export-requires-the-witness), because that relaunch had become unsafe.

**Tests:** `TestSpareKeyCannotTakeTheCustodyRoleFromARunningExchange` replaces the expected failure. Also `TestSpareKeyCannotTakeTheCustodyRoleWithAnAuthorityFromBeforeTheLaunch`,
`TestExchangeThatRefusesTransfersKeepsTheCustodyRoleWhileItPays` and `TestSummaryShowsThatAPredecessorThatHasNotClosedKeepsThePriority`.
