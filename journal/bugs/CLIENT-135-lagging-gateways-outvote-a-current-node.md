# CLIENT-135: Two gateways behind a lagging mirror outvote a current node (partly fixed)

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** The delay of a mirror's ledger link grew to 18 s. The heads were 24, 19 and 19, and none was stale. `cancel-after 30s` cancelled all orders after 18 s.
TypeScript does the same. It is a regression of CLIENT-91's fix, which lowered the margin from 20 blocks to 3.

**Cause:** The mirror forwards a gateway's probes, which timed out. But each streamed block counted as an answer of the ledger, however old it was.

**Fix:** For a gateway, a block whose timestamp is over 5 s old is no answer. Answered probes still count, so a wrong clock alone makes no gateway stale. Mirrors and signers are unchanged.

That leaves a gateway current for 5 s after a block that was up to 5 s old, which exceeds 3 blocks if they take under 3 s. If such a lag could decide its vote
(CLIENT-195), a node therefore votes with the head that it reads from the ledger's leader. Behind a lagging mirror that read is late, so the node does not vote.

**Cost:** A gateway whose clock is over 5 s fast is stale while its probes fail, even if its stream works. With blocks under 3 s, each vote costs a request to the leader, and two lagging gateways delay a first renewal by 1.5 s.

**Measured:** With 300 ms blocks and a mirror 3 s behind, a switch of 200 blocks through a current and two lagging gateways had 194 blocks before, and at least 200 after.
With a lagging gateway selected, the call now ends as unconfirmed.

**Still open:** If no current node answers, the period is short by the lag: 191 of 200 blocks in that run. Judging a gateway's staleness in blocks would not end that,
because a lag can grow during the 5 s for which it must tolerate a silent ledger. Signers behind such a mirror were not tested.

**Tests:** `TestOnlyARecentBlockOrAProbeKeepsTheLedgerReachableForAGateway` and `TestLaggingVotesShortenNoPeriod` fail without the fixes. `TestLagOfTheOnlyNodeShortensNoPeriod` is the expected failure.
