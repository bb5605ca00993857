# CUSTODY-5: a filler prevented key replacements

- **Found by:** a model that tested the changes of custody's authority.
- **How it showed:** While 1,503 small accounts filled the blocks, no heartbeat of a new key was included, and a signer that still signed was suspended.
- **Cause:** The ledger reserves space only for keys of custody's authority, and a new key needed its own heartbeat to enter it.
- **Fix:** In rules version 4 the old key's heartbeat can count for the new key too. If the old key is silent, the new one takes the seat without a heartbeat.
- **Cost:** Under a filler, a lost key's replacement waits until that key has been silent for 25 blocks. A filler can still exclude a candidate's heartbeats ([CORE-33](CORE-33-filler-excludes-candidate.md)).
- **Test:** `TestNewKeyIsSeatedWithoutATransactionOfItsOwn`.
