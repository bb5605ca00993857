# CANCEL-702: a node that withheld signed headers could lengthen a placement deadline

**Found by:** A model that read the fix of [CALL-710](CALL-710-go-deadline-on-evm.md), which caused it in Go. TypeScript had it before. No release has it.

**How it showed:** Only tests have shown it. On the simulated ledger, a client that had seen no valid header counted the interval that its node reported, so its orders could be placed for 120 s instead of 24 s, or 10 s in `fast`.

**Cause:** The reported interval was meant for EVM chains, but applied whenever the client had no header.

**Fix:** Where a producer signs headers, both clients count the profile's interval until they have one.

**Cost:** None.

**Test:** `TestNodeCannotLengthenAPlacementDeadlineByWithholdingHeaders`, and the forged header in "a placement counts from the later of the clock and a signed head" in `trust.test.ts`.
