# OPS-33: the limit on keys froze a custody account without priority

**Found** by a model that tested the fixes. A stranger passed 12,800 COIN through 7,900 accounts with 128 keys each. The next rotation that added
a signer was refused for ever, and no payout could overtake it.

**Cause.** The first fix of PEERS-7 refused every larger authority from 1,000,000 keys on. The rules assume that a sealed rotation is valid.

**Fix.** No authority is refused. From that count on, selection lets a block add 128 keys, oldest change first, and the change of the richest sender.

**Cost.** The stored keys can still grow by 255 a block. A stranger with more coins than such a custody account can delay its rotation by a mempool of
changes, which is about 4,000 blocks by calculation.

**Tests.** `TestFullLedgerAddsFewKeysInEachBlockAndRefusesNoAuthority` replaces the test of the refusal.

**Other options.** A price that rises with the count freezes every custody account that is poorer than the stranger. An exemption for existing
authorities can be prepared in any number, and leaves out a successor after a theft.
