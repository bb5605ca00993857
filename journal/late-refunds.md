# Refunding deposits after a closing

Rules version 5 ignores a deposit from `paying` on, because the bonds wait for every payout, and dust in the ordinary queue would lock them. Version 6 refunds it.
The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How to mark a late refund | A new payout kind: every client and receipt would need it. | A `deposit_refund` in round 0, which no other has. The snapshot's encoding is unchanged. |
| When to seal it | In free slots during the sweep: a sealed batch cannot be overtaken, so it would delay later payouts. After `closed`: operators may stop then. | From the block of the last other payment, which is two blocks before `closed`. |
| How often | Every block: one dust transfer would cost the operators a batch's gas, and a priority account's batch keeps a successor's full batch out of its block. | Every 30 s, and never behind an outstanding transfer. |
| A full queue | A fixed maximum: dust would exclude a real deposit. | The rising minimum of the ordinary queue. Half of each batch takes the largest amounts. Dust has since got [its own bound](bugs/LAST-721-late-dust-on-an-evm-chain.md). |

A refund's memo is unreadable as a deposit's, so another exchange refunds it again. `deposit_lost` used to end that cycle, so a closed exchange still ignores a transfer with a refund's memo.
A transfer on an EVM chain has no memo. An open exchange credits it, but two closed ones that both still sign would return it to each other every 30 s.

## Cost

Operators pay the gas of at most one more batch every 30 s. From half of a full queue on it is one in each block ([CORE-400](bugs/CORE-400-lost-late-deposits.md)), and the other half takes 1 hour and 40 minutes. No encoding grows.

## On geth

Four nodes closed an exchange on a local geth, while one wallet sent eight raw transfers during `paying` and one after `closed`. All nine were refunded, within 10 blocks, and the audit
found no violation. With 699c950e, custody kept all nine.
