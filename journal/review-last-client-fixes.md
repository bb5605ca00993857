# Review of the last fixes to the connector and the Go client

A model that wrote none of these fixes read them, and tried them on separate processes at d604e8ab. None caused a new bug.

| Fix | What was run | Result |
|---|---|---|
| CLIENT-824 | Its script. Then an order filled while a proxy discarded the answers and denied every receipt, also with the node's history emptied, and the bot repeated its client id | Held: the order was never called rejected, and filled once. |
| CLIENT-821 | A store of 0.5.0 from between two handovers, under each of three ids | Held. With two such stores, the first id opens the older one, which lacks the later client ids. CONNECT-400's row now says so. |
| CLIENT-820, CLIENT-822 | Their script, with the death of the node that has the history | Held. |
| CLIENT-823 | The script of amendments | Held. |
| CALL-830 | Eleven lists of live, paused, dead and slow nodes. Then 1,800 orders through one live node of three, most with timeouts of 20 to 900 ms, under rules versions 5 and 6 | Held: no failed order rested, and each successful one did. |
| BACKLOG-800 | Its 36 wallet calls on an EVM chain | Held. |

Three older faults got a row and an expected failure: [CLIENT-830](bugs/CLIENT-830-swap-through-an-unproved-listing.md), [CLIENT-831](bugs/CLIENT-831-false-symbol-is-kept.md) and [CLIENT-832](bugs/CLIENT-832-order-preempted-at-its-start.md).

## Not tried

CLIENT-824 on an EVM chain, and with an expired index of the ledger: a retention of 2 s expired none within the run. `askTrustedNode` ignores `SearchedFrom`, and relies on the gateway, which by its code refuses no no-op in that case.
CALL-830 with a dishonest node. Python's CCXT.
