# OPS-304: a successor that kept the signing keys made audits report false P5 violations

**Found by:** A model that tested 699c950e.

**How it showed:** After a closing, the operators put their signing keys into the successor's nodes. The closed exchange's audit then accused every signer of wrong state hashes (O8). If the old nodes kept running, so did the successor's.

**Cause:** A heartbeat named no exchange, so each exchange accepted the other's, and the audit compared its hash.

**Fix:** 3aeae33d, which was made for other bugs. Under rules version 6 a node's operations name its exchange. Another exchange rejects them, and the audit skips rejected operations. A bisection with the tester's script found that commit.

**What remains:** By reading, the heartbeats of nodes under earlier rules still name no exchange (RULES-400). Give a successor new signing keys.

**Test:** `TestSuccessorExecutesOnlyOperationsThatNameIt` covers the rule. Only the tester's script covers the nodes and the audit together: it fails with 699c950e, and passes now.
