# CALL-710: on an EVM chain, the Go client's placement deadline ignored the chain's interval

**Found by:** A model, with the first run of the table of client cases on geth.

**How it showed:** With blocks of 1 s, an order that was delayed for 11 s was rejected as `placement_late` in TypeScript, and placed in Go.

**Cause:** No client can verify a header on an EVM chain. The Go client then counted the profile's 3 s for a block, so its deadline was always 24 s. The TypeScript client counts the interval that the node reports.
The manual promises 8 intervals. Only a devnet differs: a launched exchange always reports 3 s, and its heights last at most 6 s.

**Fix:** Go counts the reported interval too, up to 15 s.

**Cost:** On an EVM chain, a dishonest node can now lengthen the deadline from 24 s to 120 s, as it could in TypeScript.

**Test:** "an order is not placed after its deadline" in `internal/dev/clientcases`, which failed on geth for Go on both transports.
