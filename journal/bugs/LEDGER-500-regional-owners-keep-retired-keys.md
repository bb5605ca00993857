# LEDGER-500: a signer fetched every regional block after replacing its key

- **Found by:** a model that [tested regional shards](../review-regional-shards.md), which had caused it. No release has it.
- **How it showed:** After `operator replace-key`, that signer got almost no shards from its peers, and fetched 80% to 88% of the blocks whole after the timeout of 60 ms. So did a node that had left the signer set.
  That lasted for as long as their streams. Payouts still took 1 block.
- **Cause:** The replica named a stream's owner by the key that it had proved when it opened. The nodes exchange shards only with elected operators' present keys.
- **Fix:** For each block, the replica checks that the key is still custody's. Otherwise it verifies the credential's signature by the new key, or sends whole blocks. The same run then had no fetch by either node.
- **Cost:** One search among the signers' keys for each stream and block.
- **Test:** `TestRegionalOwnersFollowARotationOnOpenStreams`, which fails without the fix.
