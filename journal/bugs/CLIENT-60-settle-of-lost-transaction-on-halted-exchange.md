# CLIENT-60: `tx settle` never decided a lost transaction on a halted exchange

**Found by:** The fix of [CLIENT-23](CLIENT-23-settle-on-halted-exchange.md) left this case open.

**How it showed:** After a theft, the command ended as unconfirmed for a transfer that the ledger had never received, and for one that was still pending.

**Cause:** It waited for a node to report its no-op as final, or as refused in several blocks. A halted node applies no block.

**Fix:** If the selected node is halted, the client submits the no-op without a wait, and polls the ledger through the nodes, of which two must agree. It also fills a gap before the
sequence number. The no-op has no salt, so a repeated command finds it. If a third transaction took the number, three more blocks must follow, as for any refusal.
A fix in the node was rejected: its lines name the frozen head and are stale, so no client would believe their refusals.

**Cost:** One status read for each settlement of a transaction that is not final. On a halted exchange, up to four reads a second.

**Limit:** If the exchange halts during the command, only its repetition decides. A deposit or an operation that the ledger included after the halt has no outcome, and stays unconfirmed.

**Tests:** The three of `trader_settle_halted_test.go`.

**Later fix:** Under rules version 4, TypeScript with `networkId` sent a payment and then called it unverified. It now refuses it unsent, as Go does, if a signed header shows those rules ("a payment is sent only if it can be confirmed" in `trust.test.ts`).

**What remains** needs proofs that no node keeps: a batch over 4,096 blocks after its transaction, an index of consumed sequence numbers, and an outcome after a halt. Each such call ends, as unconfirmed.
