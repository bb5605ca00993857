# CHECK-703: with several gateways, a cancel waits behind orders that exhaust the fee allowance

**Found by:** A model that tested the second fix of [EVM-4](EVM-4-no-ops-of-an-unseen-key.md). It also shows without that fix. A second model traced and fixed it.

**How it showed:** On geth, a trade-only key with an allowance of 100 placed 800 orders at once, and then cancelled all. Nobody else had to use the shared no-ops.
On Go's stream with four gateways, the cancel had not returned after 60 s in four of seven runs, and over 100 orders stayed open. It took 18 to 43 s in the others, and 8 s in one run with one gateway.
TypeScript and Go's HTTP, which had signed fewer of the orders, took 11 to 35 s. The machine was heavily loaded.

**Cause:** Each refusal selected the next gateway. In a client's trace, the lane's no-ops, and the orders that some gateway had still admitted, lay on four relays in runs of one to twenty.
A relay posts only the consecutive numbers that it has, so the lane advanced by one run in each block. A gateway without the cancel also refused the no-ops beyond the account's own.

**Fix:** Once a transaction was abandoned for lack of funds and an urgent one follows it, both clients send the whole lane to the gateway that has the urgent one. An order that this gateway refuses for lack of funds gets its no-op at once.
Any other refusal still needs a second node. If that gateway withholds the cancel, the lane follows the cancel to the next one.

The same cancel-all then took 11.8 to 11.9 s in seven of seven runs. It took 9 to 14 s in either client over HTTP or on the stream, also with three reorgs, a killed node or a killed deriver, and left no order open.

**Cost:** One gateway's lagging state can fail an order ahead of a cancel. Each gateway that the cancel visits can spend shared no-ops on the lane.

**What remains:** After the cancel, a further unpaid order can wait a minute for its no-op, as in [EVM-4](EVM-4-no-ops-of-an-unseen-key.md).

**Test:** "a lane that lacks funds moves to the node of its cancel, which gets each later no-op too" in `testdata/client/delivery/credit.txt`, which both clients run.
