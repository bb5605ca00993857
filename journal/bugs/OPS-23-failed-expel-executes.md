# OPS-23: an `operator expel` that fails as rejected has cast its other ballots, and expels a signer

- **Promise:** O14 and the CLI's error contract. Repeating is harmless, so C13 holds literally. The mistake is that of OPS-8, in another command.
- **Trigger:** `operator expel A B`, where B is not an owner (here a signing address, which `operator status` accepts).
- **Seen:** exit status 1 and "expel was rejected (unknown_candidate)". The error names neither address, and does not say that the ballot on A was cast.
  After four such failures in a set of five, A has lost its seat and is `unbonding`.
- **Cause:** `internal/cli/operator_vote.go`: `newExpelCommand` does not look the addresses up, as `buildApproval` does, and `runVote` drops the outcome on an error. By the code, `approve --revoke` does the same.
- **Harm:** low. Owners who believe the error do not `--revoke`, and the decision voids their other ballots.
- **Repeated:** 3 of 3. **Control** (only B): nobody is expelled.
- **Fix:** check each owner in `admin.SendBallots` before signing, and report the accepted operations of a partly rejected transaction.

Found by a model that tested this part. The bug is open.
