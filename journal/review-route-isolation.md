# Review of the route isolation

A model that had not written [those changes](route-isolation.md) tested them on real processes, in `fast`. One had caused a new bug, [LIMIT-13](bugs/LIMIT-13-proved-outcomes-wait-for-a-slot.md).
It also fixed [LIMIT-12](bugs/LIMIT-12-uncharged-stream-bytes.md), and narrowed [LIMIT-3](bugs/LIMIT-3-makers-topics-grow-the-heap.md).

| Change | Test | Result |
|---|---|---|
| Changed tags | `bench traders` with 15% forks and a paused gateway | 48,239 calls, no error or violation; forks changed 72 outcomes |
| Charge for records | 100 pages at one address, each with an order in every block | No 429, and that address's reads took at most 18 ms. Portfolios skipped a third of their versions, and were up to 1 s apart; with 699c950e, 0.5 s. |
| | `kaldera statement` for 850,000 rows, and a maker's lists | Complete, in 28 s; with 699c950e, 11 s |
| Receipts | 40 orders a second with `RequireReceipts`, with and without forks | No error, but LIMIT-13 |
| | The first node never answers a request for one | All 400 calls ended, within 37 s |
| Frames in chunks | Blocks of up to 20,000 fills: 360,000 records from an old and a new gateway, from a new one after a kill, and from a new one on the old directory | Equal |
| Indexing beside the replay | The checker of streams and reads, with forks and faults of gateways | 7,328 reads and 64,198 messages agreed with their blocks, of which forks replaced 114 |
| The order search | The 13 reproductions of the bugs in reads | All pass |

The checker first failed, because its list of closures lacked `self_trade`, which the portfolio now reports on purpose. A copy with that reason passed.

The changed tests are as strict as before. Most only follow new signatures. The test of a statement's charge no longer shows that the next statement waits, but checks the debt, and another test checks the wait.
`BenchmarkIsolation` only reports its two cases that fill blocks.

Not tried: the connector, the TypeScript client, an EVM chain, `standard`, and a network with real round trips.
