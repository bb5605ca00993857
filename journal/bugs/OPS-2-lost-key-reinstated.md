# OPS-2: `replace-key` put the lost key back

- **Found by:** a model that tested the operator's tools.
- **How it showed:** A suspended signer replaced its lost key while another node restarted. The rules reinstated the lost key, suspended the other, and custody froze.
- **Cause:** The new key's heartbeats counted for the seat, which still had the old key.
- **Fix:** Rules version 4 records heartbeats for each key that has a seat, and nodes send them with a replaced key too. [OPS-1](OPS-1-suspension-freezes-custody.md) removes the freeze itself.
- **Cost:** One more heartbeat from a node during its key replacement.
- **Test:** `TestHeartbeatOfANewKeyDoesNotReinstateTheLostKey`, and `TestSeedsThatFailUnderVersion3Pass`, seed 218. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
- **Rejected:** ignoring the heartbeats of an unseated key makes a node with `previous_key_files` look absent.
