# EVM-4: a gateway refused the no-ops of a key that it had not seen

**Found by:** It was a known issue of 699c950e. A model that tested the clients' fixes fixed a part.

**How it showed:** After a crash, a connector was not ready within 90 s at a node that had restarted from a snapshot.

**Cause:** A no-op names no account. The gateway knew a key's account only from its requests and from the blocks that it had applied, and relayed one no-op a minute for any other key.

**Fix:** It finds the account in the state's grants, which replaces learning it from blocks. Anyone can grant any key, so it selects the granting account with the most free no-ops.

**Cost:** At most one scan of the accounts' controls in each block in which an unseen key sends a no-op.

**Second fix:** Ahead of a pending cancel, an account without no-ops uses a reserve of 4,096 that the gateway's accounts share, and that gains 64 a minute. A repeated no-op is debited once.
That costs an operator at most 64 no-ops a minute, after the first 4,096.
On geth with four gateways, a key with an allowance of 3 sent 900 orders in 3 s. Its `CancelAll` returned after 28 s, which the client's retries take, and had not after 72 s without the reserve.

**What remains:** A stranger can use the reserve. A gateway cannot tell its no-ops from a trader's: both precede the cancel of an open order, and the stranger then posts another transaction with the cancel's number.
So any bound on the unpaid gas can be exhausted. The real fix is a transaction that skips sequence numbers, which changes the ledger's format, both mempools and both clients. It was not attempted.

**Test:** `TestSharedNoOpsPrecedeOnlyACancel` and `TestGrantsNameTheAccountOfAKeysNoOps`. It replaces a test that expected the refusal until a block had shown the key.
