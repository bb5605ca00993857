# CORE-32: at 100 seats, a waiting candidate kept signers suspended

- **Found by:** a model that tested the core; it was the remainder of CORE-10.
- **How it showed:** With 100 seats, an eligible candidate and a leaver that the set needed, 10 healthy signers stayed suspended after their cooldown.
- **Cause:** Every proposed set included the candidate, which left no seat for the leaver. A return needs an election.
- **Fix:** In rules version 4, an election that is impossible with the candidates takes place without them.
- **Cost:** A block that proposes no set evaluates the election twice.
- **Test:** `TestCandidateWithoutAFreeSeatBlocksNoReturn`.
