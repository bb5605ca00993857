# Cover and closing

## The problem

With 25 bonds of 5,000 KAL, a deposit of 1,000,000 COIN was accepted and left 36% covered. When all owners asked to leave, those coins stayed in custody and the bonds stayed locked.

## Cover

`custody_cap_basis_points` multiplies the lower bound on a theft's forfeit that `/v1/reserves` already showed.

| How a launch chooses | Result |
|---|---|
| A required flag | Rejected: it breaks every launch script. |
| On for every launch | Rejected: the trial of docs/launch.md would refund deposits above 15,000 USD. |
| On, unless the launch sets it, sets `custody_cap` or lowers `signers_min` | Chosen. |

Adding a parameter showed that rules versions 2 to 4 would have accepted a vote on it, which their releases reject. `canVotePass` now checks the version's count.

## Closing

**The vote** is a parameter, `venue_closed`, with its own notice. A new operation would have needed its own ballots, encoding, proposals, page and audit.

**Refusing deposits.** None of the rejected options was built.

| Option | Result |
|---|---|
| Refund deposits for ever | 500 dust deposits a block keep the queue full, so the bonds never return. |
| A ledger operation that closes an account | A new kind in every decoder, and new account state with its snapshot and rollback. |
| A flag in the authority | Chosen. Rotations already seal, store, revert and audit an authority. |

The first plan let the ledger refuse every transfer to such an account. Then any trader could close its own account, withdraw to it from a running exchange, and block that
exchange's batches for ever. So the ledger exempts whatever can be a batch, and anyone can imitate one. The ledger's refusal therefore only protects against mistakes.
The closing ends because the exchange ignores later transfers, as it must on an EVM chain anyway.

**The sweep** makes one pass, which is complete only if no coin enters a balance behind the cursor. Three sources had to end first: credited deposits, operators' fees, and the fees of relays.

**After the end**, the operators stay registered with a bond of 0. Deleting them would have needed a special case wherever a seat's operator is looked up.
An approved bond of 0 then showed as `awaiting_replacement`, with the advice to keep the node running, so there is a standing `released`.

## Measurements

One `scenario run --lockstep` with 4 nodes on one machine had 40,000 traders with two coins each, of which every seventh had 0.001, and orders and stops. It had a fork
of depth 2 across the activation, another during the sweep, and a killed and restarted node.

| | |
|---|---|
| Closing payouts | 80,000 in 170 blocks, of which the ledger's cap needs 160 |
| Net transfers of each of the 40,000 traders and custody, summed from `transfers.jsonl` | 0 in both coins |
| A deposit during the sweep | Refused by the ledger |
| Audit | No violation |

The simulation votes to close in every eighth seed. Of the first 50 such seeds, 47 closed, and all passed. Not measured: the block that closes `orders_max` orders, which
uses the code of a delisting, and the `fast` profile.
