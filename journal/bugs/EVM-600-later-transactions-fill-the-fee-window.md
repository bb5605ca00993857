# EVM-600: later transactions fill the fee window, and the lane's next one is refused

**Found by:** A model that tested the fixes of the gateways' admission. 699c950e has it too. A second model traced the cause. It is open.

**How it showed:** On an EVM chain with four gateways and no fault, a Go `Trader` with a funded account's own key placed 3,000 orders in 10 s. Its lane stopped near sequence number 260, and then advanced by a few in a second.
A `CancelAll` had not returned after 90 s.

**Cause:** `relayfees.Guard` counts an account's pending fees without regard to their sequence numbers. The client retries each refused transaction on its own timer, so the retries arrive out of order.
In a trace, the lane's next number was 265, and each gateway had filled its window of 329 with numbers from 269 up. All four refused 265 as `mempool_full` for several blocks, until the later transactions expired.
The window then filled again around new gaps. A cancel has a later number in the same lane, so it waits for every order that was signed before it.

The first guess was EVM-4's lack of free no-ops. The trace had no no-op.

**Possible fixes:** Neither was attempted.

- The gateway evicts a lane's highest pending transaction for a lower one. The relay must drop it too, or the window no longer bounds the unpaid gas.
- Both clients retry a lane's refused transactions in order, and sign no more orders meanwhile.

**Test:** `TestExpectedFailureNextTransactionPassesAWindowFullOfLaterOnes` shows the refusal.
