# ROLE-700: after a theft, the successor had no priority and no say in a resume

**Found by:** The model that fixed [OPS-302](OPS-302-spare-key-takes-the-role.md), which caused it, and the model that tested that fix. No release has it.

**How it showed:** After the relaunch that 0.5.0 documents, a power loss stopped the ledger for good, also if the thieves had sent nothing. 0.5.0 resumed in that case (L10).
Thieves who sent kept every transfer slot, so a withdrawal was unpaid after 120 blocks (L4). An upgraded ledger lost its running exchange's priority in the same way.

**Cause:** One account had every power, and a robbed one kept them for a day, or for ever after one transaction.

**Fix:** A priority account that was handed to operators without getting the role is a claimant. It [shares the priority and the reserve](../ledger-custody-succession.md#sharing-while-the-role-is-contested).

**Cost:** A leaked spare key gets the same share.

**A mistake in the first version:** Thieves who marked their account as closed could also take the claimant's blocks, through the rule for an exchange without priority. That rule now rests while a claimant is sending.

**Partly undone:** A claimant's say in a resume lost final blocks ([SHARE-701](SHARE-701-spare-key-confirms-a-backup.md)), so it was removed, and a resume after a theft needs `--witness`. The fix also caused [SHARE-700](SHARE-700-older-claimant-stops-the-start.md).

**Tests:** The two files `claimants_test.go`. The script of CORE-304 passes unchanged, as do both cases of OPS-302.
