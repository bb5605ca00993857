# CUSTODY-1: a suspension relied on the posts of lost keys

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** Seven of 25 signers posted during an outage and then lost their keys. The rules suspended two returning signers, and custody froze.
- **Cause:** A post counts for as long as its batch is outstanding, and a suspension removed keys.
- **Fix:** That of [OPS-1](OPS-1-suspension-freezes-custody.md).
- **Cost:** The same.
- **Test:** `TestSeedsThatFailUnderVersion3Pass`, seed 597. `TestVersion3ModelChainsKeepTheirHashes` shows the same seed failing under version 3.
