# LAST-723: the audit trusts empty receipts and logs

**Found** by a model that tested LAG-700's fix. Through a proxy that returned empty receipts and logs for a block that has logs, the audit reported false violations of P3 and P4 in both runs. No real endpoint was seen to answer so.

**Cause,** by reading: LAG-700's fix removed the check that a block with a non-empty bloom filter has logs.

**Fix.** If a block has a non-empty bloom filter and its receipts give no log, the audit asks for all of that block's logs by its hash. If either reply is empty and neither has logs, it retries, and then ends with an error.
It reads each coin's logs singly only if both requests fail, as for LAG-700's block.

Testing the bloom filter for the coin's address and topics was rejected unbuilt. A busy block's filter matches almost anything, and anyone can set its bits, so a stranger could end every audit again.

**Cost.** An oversized block is requested twice, for up to 64 MiB. An endpoint without receipts now also supplies sentinels, so it needs fewer requests.

**Limit.** The audit still believes a filtered reply if the endpoint refuses both complete ones, and a range's reply that has its sentinel. The verifiers of receipts also believe their endpoint.

**Test.** `TestListLogsFailsIfEmptyRepliesContradictTheBloomFilter`, whose four cases fail without the fix.
