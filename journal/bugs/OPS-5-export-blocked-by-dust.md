# OPS-5: dust on the spare address blocked the export to it

**Found by** a model that tested the operators' tools. **Promises:** O7, O14.

**How it showed.** After a transfer of 0.001 KAL to the spare priority address, `genesis export` to it failed for good.

**Cause.** The export carried that balance over, and a genesis cannot give custody an allocation.

**Fix.** The new custody address's coin claims are void, and its tokens go to the new operators by bond, so every supply is unchanged. There is no cost.

**Test.** `TestNewCustodyAddressKeepsNoBalanceOrClaim` failed before the fix.
