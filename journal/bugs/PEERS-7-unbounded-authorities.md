# PEERS-7: 0.5 COIN grew the ledger's state by 2.6 MB a block

**Found** by a model that tested peers. 500 accounts in each block set 128 keys and passed their dust on.

**Cause.** Authorities are free and permanent.

**Fix.** Admission counts the stored keys beyond one for each account. From 800,000, a larger authority needs a coin for each key, and from 1,000,000 none can grow. Priority accounts and rotations of the same size are exempt.

**Cost.** Someone who fills the limit keeps ordinary accounts from enlarging their authorities.

**Tests.** `TestAuthorityKeysAreBoundedExceptForPriorityAccountsAndRotations`.

**Other options.** The first threshold was 250,000. It refused the 762,000 keys with which LEDGER-12's script builds its snapshot. That is no honest use,
but the lower threshold gained little: the coins can be passed on, so the largest state is set by the second bound alone.

The number of accounts is still bounded only by the 500 transfers of a block. Refusing new ones would let a stranger lock new traders out, so that needs fees.
