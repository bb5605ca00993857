# NODE-180: a node with a signing key was never stale behind a lagging mirror

- **Found by:** a model that tested the operator's tools on real processes.
- **How it showed:** The delay of a mirror's ledger link grew to 30 s. An unregistered node behind it, and signers whose peers were all behind it too, served a book
  that was 9 blocks old without `stale`, and `/readyz/api` answered 200 (A2, A3).
- **Cause:** The fix of CLIENT-135 exempted every node with a key, because its peers would show the ledger's height. But it may have no current peer.
- **Fix:** For every node, a streamed block or manifest that is over 5 s old is no answer of the ledger. Answered probes still count. Signing does not depend on it.
- **Cost:** A node whose clock is over 5 s fast is stale while its probes fail, even if its stream works. A signer behind such a mirror is stale also while
  its peers keep it current, like one without a ledger link.
- **Test:** `TestOldBlockOrManifestDoesNotKeepTheLedgerReachableForANodeWithKeys` fails without the fix. The tester's script passes with two and with four signers behind the mirror,
  which are stale from a lag of 2 blocks of 3 s.
