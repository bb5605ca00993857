# CORE-62: a candidate whose key could not send heartbeats was seated

- **Found by:** a model that tested the fix of [CORE-33](CORE-33-filler-excludes-candidate.md), cd3106a.
- **How it showed:** An approved candidate's signing key had no ledger account. It was seated, and was `silent` from then on (X19). With a third of the weight,
  the price was stale and settlement stalled, in 2 of 2 runs.
- **Cause:** Signers relayed its attestations as heartbeats. An attestation does not prove that the key can send a ledger transaction.
- **Fix:** cd3106a is reverted, so CORE-33 is open again.
- **Test:** `core62_seat_without_account.py`.
