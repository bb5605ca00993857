# CHECK-703: with several gateways, a cancel waits behind orders that exhaust the fee allowance

**Found by:** A model that tested the second fix of [EVM-4](EVM-4-no-ops-of-an-unseen-key.md). It also shows without that fix. It is open.

**How it showed:** On geth, a trade-only key with an allowance of 100 placed 800 orders at once, and then cancelled all. Nobody else had to use the shared no-ops.
On Go's stream with four gateways, the cancel had not returned after 60 s in four of seven runs, and over 100 orders stayed open. It took 18 to 43 s in the others, and 8 s in one run with one gateway.
TypeScript and Go's HTTP, which had signed fewer of the orders, took 11 to 35 s. The machine was heavily loaded.

**Suspected cause:** Each refusal selects the next gateway, so the lane's no-ops are scattered, as its orders were in [EVM-600](EVM-600-later-transactions-fill-the-fee-window.md).
A gateway also grants shared no-ops only while it has the cancel itself. No trace has confirmed either.

**Possible fix:** Both clients send the no-ops of a lane, and the cancel behind them, to one gateway. It was not attempted.

**Test:** None, because it needs several relays and shows only in some runs.
