# CLIENT-135: Two gateways behind a lagging mirror outvote a current node (open)

**Found by:** A model that tested the clients' newest fixes.

**How it showed:** The delay of a mirror's ledger link grew to 18 s. The heads were 24, 19 and 19, and none was stale. `cancel-after 30s` cancelled all orders after 18 s.
TypeScript does the same. It is a regression of CLIENT-91's fix, which lowered the margin from 20 blocks to 3.

**Cause:** A gateway takes the ledger's height from its mirror, so it cannot see that mirror's lag.

**Attempt:** None. The same three votes come from one liar and two current nodes, so a wider margin would let that liar postpone the switch. A fix must make the gateway detect the lag.

**Test:** `TestLaggingVotesShortenNoPeriod`, an expected failure.
