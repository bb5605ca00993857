# An independent test of the last fill, the trade_key filter and forward pages

A model that wrote none of them tested the fixes of READ-4, CONNECT-401 and CCXT-700. It ran a `fast` ledger, four nodes and connectors as separate processes on a shared machine, and compared them with the build before the fixes.
`kaldera bench traders` sends no amendments, so the load came from a small program with the Go client and a remote client's limits.

## What broke

- READ-4's fix caused [FILL-700](bugs/FILL-700-amendments-use-up-reads.md), and is reverted.
- CONNECT-401's fix caused [FILL-701](bugs/FILL-701-switch-after-another-keys-amendment.md), which is fixed. That fix and the revert had no independent test.

## What held

| Case | Result |
|---|---|
| READ-4's fix, with 80 amendments a second and a fork in 15% of the blocks | All 1,180 outcomes named the block of the fill. |
| READ-4's fix, with 2,000 amendments a second in 80 calls and no other fills | The median outcome took 250 ms as before. The node used 12% to 20% of a core in two runs, against 4% to 8% in one. |
| A live bot's connector loses its directory beside another key's orders | Its order outlived the switch's period, and all were cancelled after the bot had stopped. The cases were a plain order, a replaced one, a waiting stop, a stop triggered in the other key's block, both keys in one block, forks, and a first node without a trading history. |
| The filter on 120 orders from as many blocks, with eight idle keys | 8.5 and 9.6 ms, against 6.9 and 7.3 ms without it. It makes at most nine lookups for each block of the page. By reading, one that finds nothing is charged only through the price of `details`. |
| `trade_key` without `details`, with closed orders, empty or malformed | Each gets 400. |
| The printed JavaScript module on 2,500 fills and orders, with nine combinations of `since`, `until`, `limit` and direction | Each list has the expected number of distinct records. |

The filter's time was measured before FILL-701's fix added a lookup for each omitted order.

## Changed tests

READ-4's ordinary test was stricter than its expected failure, which is restored. CONNECT-401's ordinary test also checks that the key with the order adopts the switch, and its expected failure shows a case that remains. `offered_methods.js` only gained assertions.

## Not tried

A paused or pruned history, an EVM chain, the `standard` profile, nodes of 0.5.0 and the Python module.
