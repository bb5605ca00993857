# CLIENT-135: Two gateways behind a lagging mirror outvote a current node (partly fixed)

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** The delay of a mirror's ledger link grew to 18 s. The heads were 24, 19 and 19, and none was stale. `cancel-after 30s` cancelled all orders after 18 s.
TypeScript does the same. It is a regression of CLIENT-91's fix, which lowered the margin from 20 blocks to 3.

**Cause:** The mirror forwards a gateway's probes, which timed out. But each streamed block counted as an answer of the ledger, however old it was.

**Fix:** For a gateway, a block whose timestamp is over 5 s old is no answer. Answered probes still count, so a wrong clock alone makes no gateway stale. Mirrors, signers and clients are unchanged.

**Cost:** A gateway whose clock is over 5 s fast is stale while its probes fail, even if its stream works.

**Still open:** A gateway stays current for 5 s after a block that was up to 5 s old. With blocks under 3 s, that can exceed the clients' margin of 3 blocks.
The same three votes come from one liar and two current nodes, so a wider margin would let that liar postpone the switch. Signers behind such a mirror were not tested.

**Tests:** `TestOnlyARecentBlockOrAProbeKeepsTheLedgerReachableForAGateway` fails without the fix. `TestLaggingVotesShortenNoPeriod` is the expected failure.
