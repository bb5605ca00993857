# CLIENT-80: `tx settle` decided on another chain

**Found by:** A model that tested the clients on real processes.

**How it showed:** The hint of an unconfirmed withdrawal has no `--node`, so the pasted command reached a devnet. It called the withdrawal safe to repeat, and the recipient got 40 COIN instead of 20.

**Cause:** Neither `UnconfirmedError` nor the hint's checksum had the chain id, so a no-op on any chain counted as the proof.

**Fix:** `UnconfirmedError` has `ChainID`, and `SettleTransaction` refuses another or an empty one. The checksum covers the chain id, and `tx settle` checks it against the node's.
The hint asks for the same `--key` and `--node`. It does not print the URL, which can hold a token.

**Cost:** Checksums and stored errors of earlier unreleased builds are refused as unconfirmed. No release has this command.

**Tests:** `TestSettleOnAnotherChainDecidesNothing` and `TestTransactionOfAnotherChainIsNotSettled` fail without the fix. The tester's script passed in one run.
