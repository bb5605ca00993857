# The TypeScript client verifies, and delivers through one state machine

## Problem

The client took its keys, heights and outcomes from nodes, and compared nodes to limit the harm. That needed three nodes, and still left
KNOWN-13, WEB-85 and WEB-202. Delivery was spread over timers and callbacks in four classes, and shared no test with Go's.

## Decisions

**One machine, with time as an input** (`web/client/src/delivery/machine.ts`). A transaction fails only once its sequence number is final for
another one. A refusal, an expiry or an overload only asks for a no-op. So no sequence number is ever freed, which removed the sender's
bookkeeping of outdated account reads. Go runs the same scripts, in `testdata/client`.

**The node supplies the wording, and the receipt the facts.** A payment's outcome is still the node's lookup. The client hides its
`final` flags until each block, status, amount and payout in it equals the receipt's. Building the lookup from the receipt would have
needed the rules' sentences and the memo grammar in TypeScript; that was not built.

**Without receipts**, as under rules version 4, there were three options:

| Option | Result |
|---|---|
| Refuse the payment | It traps funds. |
| Accept the node's word | Any node could claim version 4, and then invent a payment. |
| Send it, and end its wait with an error, unless the nodes are trusted | Chosen. Loopback nodes are trusted only if no network id is given. |

**`min_height`** is the claimed height, limited by the highest verified header. The headers of an open response predate its inclusion,
so lines with an outcome now carry the head. A header is verified only when a height or a signature needs it.

## Cost

Four nodes on loopback, 3 s blocks, six calls at evenly spread offsets from a block, one run. Both clients ran at the same time on the same
network, with one listed node.

| Call | 5461ec3's client, median and slowest, s | Now |
|---|---|---|
| Order, until included | 1.5, 2.8 | 1.5, 2.8 |
| `createOrders` with one rejection | 7.5, 8.8 | 1.5, 2.8 |
| Deposit, until final | 7.5, 8.8 | 10.5, 11.8 |
| Withdrawal, until `waitUntilFinal` returns | 7.5, 8.8 | 10.6, 11.9, which now includes the payment |
| Withdrawal, until its payment is final | 10.5, 11.8 | 11.0, 12.1 |

The last row pays for `waitForWithdrawal`'s retry delay after its wait for the receipt.

The source gained 2,428 lines and lost 2,559. Tests and scripts gained 1,504 and lost 966. The saving was expected to be larger: the clocks, the
confirmation and the old tracker were 1,250 lines, but the verifier is new. With the fixes of edits, lists and statements of the same time,
`web/client/src` grew from 7,092 to 7,300 lines, without the generated types.

## What failed

- **A lost revocation.** The first machine dropped a statement that revoked an inclusion without a higher block. During a fork a node sends
  exactly that, and never repeats it. All scripts passed, and a browser test found it. The machine now applies it at the next higher block.
- **A hidden refund.** The first check verified the payouts that a node named. The tampering proxy deleted a refunded deposit's payout, and the
  deposit became final without it. The receipt now decides which operations have one. Review then found that an outcome inserted before the
  real one could report a paid withdrawal as rejected.
- **A malformed line stopped a transaction for good.** An outcome without `operations` threw while the machine's outputs were being applied, so
  the remaining ones were lost. Lines are now checked first, and a listener's exception is isolated.

## Still open

- A key file without an account acts for its own address. If that address holds funds, its cancel-all succeeds and covers no order.
- Orders, their rejections and the reason of a payment's rejection remain a node's word.
