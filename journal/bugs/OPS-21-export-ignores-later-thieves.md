# OPS-21: the export returned the bond of a later thief

**Found by** a model that tested the operators' tools. **Promises:** O7.

**How it showed.** Three signers stole 0.001 COIN, and another three the rest. The fourth signer kept its bond and joined the new custody account.

**Cause.** Only the first unsealed transaction's signers counted as thieves.

**Fix.** The signers of every unsealed transaction count, up to one that replaces the authority. After that the thieves choose the list of keys, and could frame an honest operator. There is no cost.

**Test.** `TestSignersOfLaterTheftsForfeitUntilTheAuthorityIsReplaced` failed before the fix.
