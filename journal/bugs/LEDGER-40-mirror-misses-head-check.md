# LEDGER-40: nodes behind a mirror could not object during the head check

**Found** by a model that tested the fix of LEDGER-33. One of a mirror's upstreams was silent, and the replicas were restored. Final blocks were replaced beside four running signers.

**Cause.** That fix answered streams with 503 during the check. The mirror left each healthy replica at once and waited for the silent one, and it sent heads only to its active upstream.

**Fix.** A mirror sends heads to all its upstreams at once, and answers with the first verdict.

**Cost.** One request for each upstream. LEDGER-41 removes the 503.

**Tests.** `TestMirrorShowsHeadsToAnUpstreamThatIsNotActive`.
