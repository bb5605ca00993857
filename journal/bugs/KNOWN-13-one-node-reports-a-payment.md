# KNOWN-13: One node's report of a payment was believed

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** A dishonest node could invent a deposit, a withdrawal or a transfer.

**Cause:** Confirmation was off by default.

**Fix:** With several nodes, a second one confirms each payment. After 30 s without agreement the call ends as unconfirmed. Orders and cancels do not wait for it.

For a while a success was believed when all other nodes were down, silent or stale, because `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` kills one of two gateways. That let the last node invent a payment, so the exception is gone. The test now has three gateways, as gateway.md advises, and still allows no failed call.

The 30 s at first also ran while no node answered, and after a fork had revoked the inclusion. Three of 150 seeds of `TestResultsMatchTheChainUnderRandomFaults` then ended as unconfirmed. Both now stop the timer, and the default seeds include two of those.

**Cost:** One more request and round trip for each payment. A silent second node delays the first payment by its timeout. While only one of several nodes answers, each payment ends as unconfirmed after 30 s.

**Tests:** `TestOneNodeCannotMisreportAPayment`, `TestPaymentThatOnlyOneNodeReportsIsUnconfirmed`, `TestUnconfirmedPaymentDelaysNeitherOrdersNorCancels`, `TestPaymentThatBusyNodesCannotConfirmIsUnconfirmed`.

## With one listed node (open)

**No fix exists for a client whose only inputs are one URL and its key.** Those are the inputs of `client.New`, `NewTrader` and the CLI's payment commands.

1. Take two honest networks A and B with the same chain id, and the same funds at the trader's address. Anyone can start B, with new producer and signer keys.
2. If the URL leads to B and B is the real network, a correct client must report a payment's success.
3. If A is the real network, a dishonest operator can serve B at that URL. The client has the same inputs and receives the same bytes as in 2, so it reports success. A has no such payment.

That holds for every check, because the keys that a proof is checked against also come from the node. Remembering the first genesis fails against a node that serves B from the start.
Never reporting success contradicts 2.

**Attempt with the existing proofs:** `known13_private_network.py` runs step 3 with unchanged programs. `deposit` succeeded, and `balance --verify` proved the 100 COIN under the genesis that the node served.
The real ledger had no transaction. With `--control` it had the deposit.

**Not tried:** A genesis from another source is a second input, so the argument does not cover it. With one, a client could check a payment's block and the next two headers against the producer's key.
That needs a new option and a new route, since nodes serve only the blocks of checkpoints. A header has no Merkle root of its transactions, so each payment would download a block of up to 4 MiB,
and a withdrawal two. A balance proof cannot replace that: it covers no wallet, and names no transaction. Listing a second node is the second input that exists today.

**Tests:** `known13_only_listed_node_invents_payment.py` and `known13_private_network.py`, expected failures.
