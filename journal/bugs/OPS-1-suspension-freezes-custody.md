# OPS-1: a suspension froze custody

- **Found by:** a model that tested the operator's tools.
- **How it showed:** Of 25 equal signers, two lagged and seven lost their keys. The rules suspended the two, which left 16 existing keys of 23.
- **Cause:** A suspension removed keys from the authority, so keys that were a threshold before it might not be one after it. A dead node looks healthy for 25 blocks.
- **Fix:** In rules version 4 a suspended key keeps the share of its weight that the threshold does not require, rounded up. Let T be the elected weight and s the suspended weight.
  Keys with elected weight x, of which b is suspended, pass if x > 0.7(T - s + b). Since 0 <= b <= s, over 70% always passes and 63% never does.
  Each set records whether it has such keys. If a signer is suspended at the activation, that block seals a rotation which returns its key.
- **Cost:** A suspended key can take part in a theft: 61 of 90 active keys and 10 suspended ones can move coins. It is then named and forfeits its bond.
  `forfeit_min` and the audit's stake bound count those keys, so they can be lower during a suspension.
- **Test:** `TestSeedsThatFailUnderVersion3Pass`, seed 113. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
  Also `TestThresholdOfTheElectedWeightSignsWhoeverIsSuspended`, `TestActivationReturnsSuspendedKeysToTheAuthority` and `TestTheftDuringASuspensionNamesTheOwnersOfItsKeys`.
- **Rejected:** fresher evidence leaves CUSTODY-7. With their whole weight, suspended keys would let a coalition gain by having its own members suspended.
- **Open under version 3:** `ops1_suspension_freezes_custody.py` freezes custody with 72.1% of the keys left, and passes under version 4. Version 3 cannot change, because old chains must replay.
- **Mitigation under version 3:** A running network can vote `suspension_basis_points` to 0, with `notice_blocks` of notice; a model that reviewed the fix saw the fault sequence pay with that value.
  Nobody is suspended then, so payouts wait whenever 30% of the weight is slow or down. The bug stays a known issue.

## No fix keeps version 3's hashes and its promises

Existing keys of weight x > 0.7T, which include the suspended weight s, fall short once x - s <= 0.7(T - s). With s <= 0.1T, that needs a loss of 27% to 30% of the keys.

The state hash covers each sealed batch, so the rotation's authority is a function of the blocks. A node chooses only what it sends and what it signs.
Keys can be lost after the rotation has executed, so no evidence at any earlier time tells a safe suspension from one that freezes custody. That leaves four choices:

| A node could | Result |
|---|---|
| Send heartbeats and posts that never make a suspension due | It must do so for every suspension, which breaks X21 and B7. That is the vote above, taken without the owners. |
| Refuse to sign the rotation | A sealed batch is never withdrawn or overtaken (X15), so no later payout executes. Every suspension would freeze custody. |
| Sign another authority, with the suspended keys | It is not the sealed batch. That breaks P4, and every replay halts for a theft. |
| Sign the reinstating rotation in advance | Its sequence number and anchor do not exist yet, so it is not a sealed batch either. A key that is already lost cannot sign it. |

This is an argument from the rules, and none of the four was built. The fix is the vote for version 4.
