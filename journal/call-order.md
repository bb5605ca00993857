# The order of a Go trader's calls

A `Trader` is used from many goroutines, and most calls read before they sign. A cancel needs no read, so it overtook earlier orders, which then rested ([CALL-10](bugs/CALL-10-cancel-overtakes-read.md)).
No option below was timed. They were compared by what they do to callers.

| Option | Result |
|---|---|
| One queue for all calls, as in TypeScript at 699c950e | A cancel waits for the reads of earlier calls, which an overload declines first. |
| Every later call fails the earlier ones that it would undo | Two ladders that share one preflight wake in random order, so a maker that does not await each would see failures on an idle network. |
| **An urgent call fails them, and any other waits for them** | Chosen. Only a call with a ladder, a cancel or a switch searches the calls that are reading, so a burst of orders stays linear. |

A call registers what is known at its start: its market and id. The market is resolved only when a cancel asks, so a symbol that the catalog still lacks matches only a cancel of all markets.

A signed transaction cannot be failed. In its own lane the cancel follows it. A deposit with an order in its memo is in another lane, so a cancel or a ladder can execute first.

| Option for that deposit | Result |
|---|---|
| Repeat the call behind it | Built. It undid later calls ([CALL-50](bugs/CALL-50-repeated-cancel-undoes-later-calls.md)). |
| Cancel the order's id behind it | Built. One call signed two transactions, against C1, and the second closed a later ladder's quote ([CALL-70](bugs/CALL-70-later-ladder-loses-quote.md)). |
| Hold the cancel until a block has the deposit, or send the deposit in the data lane | A deposit can wait for a transfer slot for 5 blocks, and for ever under a filler. Every other order would stay open meanwhile. |
| **Send the call at once, and report an order that may have outlived it** | Chosen, in both clients. The caller must cancel that order itself. |

An EVM wallet's deposit has its outcome only once it is finalized, so a cancel that ends earlier reports it even if it has covered the order.
