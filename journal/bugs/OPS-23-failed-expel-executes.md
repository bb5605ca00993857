# OPS-23: a failed `operator expel` had cast its other ballots

- **Found by:** a model that tested the operator's tools.
- **How it showed:** `operator expel A B` failed because B was no owner, and yet expelled A.
- **Cause:** The rules accept each ballot separately, and the command did not look the addresses up.
- **Fix:** `expel` and `approve --revoke` look each address up before they sign.
- **Cost:** None. An operator that is released between the lookup and the block still causes a partial result.
- **Test:** `TestExpulsionOfAnUnknownOwnerCastsNoOtherBallot`.
