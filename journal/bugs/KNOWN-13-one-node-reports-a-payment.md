# KNOWN-13: One node's report of a payment was believed

**Found by:** A model's earlier review, recorded in the journal.

**How it showed:** A dishonest node could invent a deposit, a withdrawal or a transfer.

**Cause:** Confirmation was off by default.

**Fix:** With several nodes, a second one confirms each payment. After 30 s without agreement the call ends as unconfirmed. Orders and cancels do not wait for it.

The first version had no exception. `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` then failed, because every payment ended as unconfirmed once one of two gateways was dead. So a success, but never a failure, is believed when all other nodes are down, silent or stale. That leaves the client as exposed as one that lists a single node; `ConfirmOnSecondNode` closes it.

The 30 s at first also ran while no node answered, and after a fork had revoked the inclusion. Three of 150 seeds of `TestResultsMatchTheChainUnderRandomFaults` then ended as unconfirmed. Both now stop the timer, and the default seeds include two of those.

**Cost:** One more request and round trip for each payment. A silent second node delays the first payment by its timeout. A failed payment with no second node, or any payment while the others refuse for load, ends as unconfirmed.

**Tests:** `TestOneNodeCannotMisreportAPayment`, `TestOnlyRunningNodeCanReportAPaymentAsExecutedButNotAsFailed`, `TestPaymentThatBusyNodesCannotConfirmIsUnconfirmed`.
