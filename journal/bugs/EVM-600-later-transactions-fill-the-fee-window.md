# EVM-600: later transactions fill the fee window, and the lane's next one is refused

**Found by:** A model that tested the fixes of the gateways' admission. 699c950e has it too. A second model traced the cause.

**How it showed:** On an EVM chain with four gateways and no fault, a Go `Trader` with a funded account's own key placed 3,000 orders in 10 s. Its lane stopped near sequence number 260, and then advanced by a few in a second.
A `CancelAll` had not returned after 90 s.

**Cause:** `relayfees.Guard` counts an account's pending fees without regard to their sequence numbers. The client retries each refused transaction on its own timer, so the retries arrive out of order.
In a trace, the lane's next number was 265, and each gateway had filled its window of 329 with numbers from 269 up. All four refused 265 as `mempool_full` for several blocks, until the later transactions expired.
The window then filled again around new gaps. A cancel has a later number in the same lane, so it waits for every order that was signed before it.

The first guess was EVM-4's lack of free no-ops. The trace had no no-op.

A second trace showed a second cause. Each refusal moved one transaction to the next gateway, so the lane was scattered over four relays. A relay posts only what follows its own pending transactions, so the lane advanced by one in each block.

**Fix:** The gateway holds a transaction that the window refuses, as it does for a full mempool, and checks it again after each block. That keeps the lane in order at one gateway, and withholds credit, so a cancel overtakes the unsigned orders.
Neither client changes. A transaction that can execute also ignores the fees of its lane's later ones.

With the same 3,000 orders, 2,400 were placed, the `CancelAll` overtook the other 600 and returned within 4 s, and no order rested.

**Cost:** An account can have two windows pending, one of them behind a gap.

**Failed attempt:** The first version took the lane's next number from the gateway's table of accounts. Its unit tests passed and the script stalled as before: that table is empty on an EVM chain. The guard now follows the blocks.

**Test:** `TestLaterTransactionsKeepNoEarlierOneOutOfTheWindow` and `TestPostponedTransactionsReachTheLedgerOnceTheirCheckPasses`.

The burst also passed over HTTP, and while the gateway's deriver was paused twice. With the TypeScript client, which refuses orders beyond 1,000 open calls, the cancel returned and no order rested.
