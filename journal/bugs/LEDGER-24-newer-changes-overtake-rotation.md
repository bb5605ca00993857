# LEDGER-24: newer authority changes overtook a sealed rotation in every block

**Found** by a model that tested the ledger's fixes. The ledger stored 1,000,000 keys, and custody had no priority. A richer stranger enlarged and shrank its authority, and kept blocks congested with dust.

**Cause.** The fix of OPS-33 spent a block's 128 keys in the order of selection, which in a congested block is by balance.

**Fix.** The oldest changes without transfers are selected first, within 16 KiB.

**Cost.** Those 16 KiB are taken from a congested block of such a ledger.

**Tests.** The last part of `TestFullLedgerAddsFewKeysInEachBlockAndRefusesNoAuthority`.
