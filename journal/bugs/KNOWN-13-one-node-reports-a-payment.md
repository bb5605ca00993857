# KNOWN-13: One node's report of a payment was believed

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** A dishonest node could invent a deposit, a withdrawal or a transfer.

**Cause:** Confirmation was off by default.

**Fix:** With several nodes, a second one confirms each payment. After 30 s without agreement the call ends as unconfirmed. Orders and cancels do not wait for it.

For a while a success was believed when all other nodes were down, silent or stale, because `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` kills one of two gateways. That let the last node invent a payment, so the exception is gone. The test now has three gateways, as gateway.md advises, and still allows no failed call.

The 30 s at first also ran while no node answered, and after a fork had revoked the inclusion. Three of 150 seeds of `TestResultsMatchTheChainUnderRandomFaults` then ended as unconfirmed. Both now stop the timer, and the default seeds include two of those.

**Cost:** One more request and round trip for each payment. A silent second node delays the first payment by its timeout. While only one of several nodes answers, each payment ends as unconfirmed after 30 s. A client that lists one node still believes it; only a second source can check a report, so `known13_only_listed_node_invents_payment.py` is an expected failure.

**Tests:** `TestOneNodeCannotMisreportAPayment`, `TestPaymentThatOnlyOneNodeReportsIsUnconfirmed`, `TestUnconfirmedPaymentDelaysNeitherOrdersNorCancels`, `TestPaymentThatBusyNodesCannotConfirmIsUnconfirmed`.
