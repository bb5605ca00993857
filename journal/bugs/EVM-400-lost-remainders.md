# EVM-400: remainders of raw deposits were lost

**Found by:** A model that listed the root causes of the known issues of 699c950e.

**How it showed:** Two ERC-20 transfers of 1.5 base units each credited 2 units. The third stayed in the contract without an owner.

**Cause:** The deriver rounded each log down by itself.

**Fix:** A deployment of version 2 stores each sender's remainder for each coin, in the tables that a reorg reverts, and adds it to that sender's next deposit with a remainder.
A deposit of whole units never changes, so the clients still derive its transaction from the log. A second transaction for the completed unit was rejected: it would share the log's sequence number, which receipts take as unique.

**Cost:** One stored entry for each sender that has a remainder. The audit adds them up too, and keeps them in its saved state.

**A failed attempt:** The audit first accepted a sender's deposits of one height rounded either way. It would have passed a deriver that drops every remainder, or credits a base unit for each wei. Every audit starts at the genesis or at its own saved state, so it can be exact.

**What remains:** Less than one base unit for each sender. A deployment of version 1 is unchanged, because its derived blocks are stored data. A mint's log names no owner. Crediting transfers that precede the contract was not attempted.

**Tests:** `TestRemaindersOfASendersDepositsAddUp`, `TestDepositsMatchTheLogsWithinOneCarriedBaseUnit`, and the store's test of forks and power losses.
