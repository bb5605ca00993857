# CORE-33: a filler kept an approved candidate from its seat

- **Found by:** a model that tested the changes of custody's authority, as a lead of CUSTODY-5.
- **How it showed:** While 303 older accounts with 90.3 COIN filled blocks of 512 KiB, a candidate's node was live but stayed `silent`, and got no seat.
- **Cause:** The ledger reserves space only for the keys of custody's authority. A candidate's signing key is a new account without coins, so it is last in every other step (KNOWN-18).
- **Not built:** A seat without a heartbeat, as CUSTODY-5 gives a replaced key. There the old key is already silent, so the set loses nothing; here a key that nobody
  holds would raise the threshold (X19). Reserved space for candidates would need the ledger to read the exchange's state.
- **Fix:** A candidate's node already sends its peers signed attestations, which prove what a heartbeat does. In rules version 4 a signer puts one into its own
  reserved space, as a `RelayHeartbeat`. The rules verify its signature, state hash and age, so no signer can seat a key that nobody holds.
- **Cost:** One more operation kind, and at most one signature verification for each signer in a block. While a candidate's heartbeat is overdue or must confirm a rotation,
  each signer can send a second heartbeat in a block.
- **Limit:** The candidate needs a peer link to a signer. Its endpoint, prices and rules version arrive only once it is seated.
- **Tests:** `TestCandidateIsSeatedWithoutATransactionOfItsOwn`, and `relayed_heartbeat_test.go` of the registry.
