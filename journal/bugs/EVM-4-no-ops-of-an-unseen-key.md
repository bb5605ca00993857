# EVM-4: a gateway refused the no-ops of a key that it had not seen

**Found by:** It was a known issue of 699c950e. A model that tested the clients' fixes fixed a part.

**How it showed:** After a crash, a connector was not ready within 90 s at a node that had restarted from a snapshot.

**Cause:** A no-op names no account. The gateway knew a key's account only from its requests and from the blocks that it had applied, and relayed one no-op a minute for any other key.

**Fix:** It finds the account in the state's grants, which replaces learning it from blocks. Anyone can grant any key, so it selects the granting account with the most free no-ops.

**Cost:** At most one scan of the accounts' controls in each block in which an unseen key sends a no-op.

**What remains:** Once an account's free no-ops are used, its cancels wait. Unlimited ones ahead of a cancel would let a stranger spend the gateway's gas.
The real fix is a transaction that skips sequence numbers, which changes the ledger's format, both mempools and both clients. It was not attempted.

**Test:** `TestGrantsNameTheAccountOfAKeysNoOps`. It replaces a test that expected the refusal until a block had shown the key.
