# An independent test of the clients' polls, unpaid lanes and dropped transactions

A model that had written none of them tested the fixes of LAST-711, LAST-722, LAST-710 and PACE-700, with separate processes on one busy machine. The first two caused four new bugs.
The clients of bd14aac3 were the control. No order's result contradicted the history.

| Fix | Run | Result |
|---|---|---|
| LAST-711 | Rules version 5, two listed nodes, both clients and transports, an order every 250 ms and its cancel 300 ms later | A dead node cost nothing, and no cancel waited. A paused or slow one gave [CALL-820](bugs/CALL-820-silent-node-stalls-orders.md), and a lying one [CALL-821](bugs/CALL-821-unused-node-claims-newer-rules.md). |
| LAST-711 | Version 6 activated under that load, also with forks | Every call succeeded. This ran after a first fix of CALL-820. |
| LAST-711 | The listed nodes ran 0.5.0 | No order was malformed. On the overloaded machine, 12 Go orders over HTTP failed because their cancels overtook them. That run had no control. |
| LAST-711 | A node reported version 5 and held an order for 20 s, beside honest ones | The order was rejected as late, also after CALL-820's fix. |
| LAST-722 | A wallet and a trade-only key after 4,400 transactions, with live, dead and paused nodes | Every cancel executed. [CALL-823](bugs/CALL-823-cancel-waits-for-a-useless-poll.md) |
| LAST-722 | One lying node of three, and a call that timed out | [CALL-822](bugs/CALL-822-interrupted-poll-stores-a-false-number.md) |
| LAST-722 | On geth, a cancel-all after a killed process's burst | [CALL-824](bugs/CALL-824-honest-nodes-lower-a-sequence-number.md), and the older [CALL-825](bugs/CALL-825-killed-process-outlives-a-cancel-all.md) |
| LAST-710 | Its script, while the cancel-all's gateway was killed or paused, its deriver was killed, or the chain reorganized | The cancel-all took 6 to 13 s in nine runs, and left no order open. |
| LAST-710 | The same load on gateways of 0.5.0 | It had not returned after 90 s, with new and earlier clients alike. New clients on gateways of bd14aac3 did no better, so the fix needs the new gateway. |
| PACE-700 | Its script, with a gateway of 0.5.0 | 22 of 24 cases ended correctly. The other two are the known remainder. |

## Changed tests

- The Go tests' nodes report rules version 6 by default. No assertion changed, but the default hid the poll's cost under version 5, which those tests had begun to show. CALL-820's test now covers it.
- The expected failures of LAST-722 and PACE-700 match their narrowed rows, and ordinary tests cover the fixed parts.
- CALL-810's test did race, and keeps its assertions. `admission_test.go` covers cancels of orders that still wait in the connector.

## Not tried

The polls in the page and the connector, the rules poll on geth, and `standard`.
By reading, CALL-824 could also occur on the simulated ledger, between its loss of over 1,000 pending transactions of a stopped process and their resubmission by the gateway.
