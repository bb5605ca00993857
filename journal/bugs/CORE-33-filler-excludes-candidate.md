# CORE-33: a filler keeps an approved candidate from its seat (partly fixed)

- **Found by:** a model that tested the changes of custody's authority, as a lead of CUSTODY-5.
- **How it shows:** While 303 older accounts with 90.3 COIN fill blocks of 512 KiB, a candidate's node is live but stays `silent`, and gets no seat.
- **Cause:** The ledger reserves space only for the keys of custody's authority. A candidate's signing key is a new account without coins, so it is last in every other step (KNOWN-18).
- **Not built:** A seat without a heartbeat, as CUSTODY-5 gives a replaced key. There the old key is already silent, so the set loses nothing; here a key that nobody
  holds would raise the threshold (X19). Reserved space for candidates would need the ledger to read the exchange's state.
- **Failed attempt:** In cd3106a, signers relayed a candidate's attestations as heartbeats, in their own reserved space. That seated the candidate, but caused
  [CORE-62](CORE-62-seat-without-account.md), which is worse than this bug, and [CORE-63](CORE-63-seat-without-prices.md). It was reverted.
  A fix must prove that the key can send a transaction, and deliver its prices before the seat.
- **Mitigation:** With 10 COIN on its signing key, the candidate gets a share by balance and is seated.
- **Partial fix:** Half of a congested block's last eighth now goes to small transactions [in rotation](KNOWN-18-filler-excludes-trader.md#rotation). The candidate's own heartbeats then reach the ledger,
  so CORE-62 and CORE-63 do not apply. `core33_filler_excludes_candidate.py` seats it (two runs, one of them with the prototype).
- **Open:** A heartbeat expires after 10 blocks, and accounts are free. In blocks of 512 KiB, 1,000 busy accounts delay a small transaction by 13 blocks. At 4 MiB, about 6,000 are needed (computed).
- **Tests:** `TestOlderAccountsDelayASmallTransactionByOneBlockForEachRotationShare`. `TestManyOlderAccountsAreExpectedToDelayACandidatesHeartbeatUntilItExpires` is the expected failure.
