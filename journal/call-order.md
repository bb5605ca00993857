# The order of a Go trader's calls

A `Trader` is used from many goroutines, and most calls read before they sign. A cancel needs no read, so it overtook earlier orders, which then rested ([CALL-10](bugs/CALL-10-cancel-overtakes-read.md)).
No option below was timed. They were compared by what they do to callers.

| Option | Result |
|---|---|
| One queue for all calls, as in TypeScript at 699c950e | A cancel waits for the reads of earlier calls, which an overload declines first. |
| Every later call fails the earlier ones that it would undo | Two ladders that share one preflight wake in random order, so a maker that does not await each would see failures on an idle network. |
| **An urgent call fails them, and any other waits for them** | Chosen. Only a call with a ladder, a cancel or a switch searches the calls that are reading, so a burst of orders stays linear. |

A call registers what is known at its start: its market and id. The market is resolved only when a cancel asks, so a symbol that the catalog still lacks matches only a cancel of all markets.

A signed transaction cannot be failed. In its own lane the cancel follows it. A deposit with an order in its memo is in another lane, so the cancel is sent at once, and a cancel of that order's id follows the deposit. Repeating the whole call there undid later calls ([CALL-50](bugs/CALL-50-repeated-cancel-undoes-later-calls.md)).
An EVM wallet's deposit has no such lane, and a concurrent cancel can still miss it.
