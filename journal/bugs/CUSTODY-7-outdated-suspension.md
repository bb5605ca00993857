# CUSTODY-7: a suspension from an outage removed the signers that returned

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** An outage sealed the suspension of two stopped nodes. Another key was lost, the two returned and signed their own removal, and custody froze.
- **Cause:** A sealed rotation can execute at any later time, when its evidence is no longer true.
- **Fix:** That of [OPS-1](OPS-1-suspension-freezes-custody.md).
- **Cost:** The same.
- **Test:** `TestSeedsThatFailUnderVersion3Pass`, seed 2. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
