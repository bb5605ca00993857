# CORE-15: an operator that replaced its lost key is reported as withholding signatures (minor)

- **Promise:** O12 (names missing and withholding signers; `operator status` gives the cause).
- **A user sees:** during a stall, the honest operator is in `withholding_signers`, for which the runbook says "expel those that do not sign". Meanwhile `operator status OWNER` has no finding, not even `below_threshold`, and prints "The operator is elected and its node is signing" (related to CUSTODY-3; the script prints it and does not assert it).
- **Trigger:** node 3 of 4 is down. Operator 2 loses its key and runs `replace-key`, as the runbook says.
- **Cause:** `internal/controller/settlement.go`, `collectEvidence`, takes the new key's heartbeats as evidence about the seated key. The same mistake as CORE-3, in a place that its report does not list.
- **Harm:** a wrong diagnosis of a stall, and a false accusation.
- **Repeated:** 2 of 2. **Control** (no replacement): not listed, 1 of 1.
- **Suggested fix:** report withholding only if `operator.SigningKey` is the active member's key. Needs no rules version.

Found by a model that tested this part. The bug is open.
