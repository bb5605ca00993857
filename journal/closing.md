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
uses the code of a delisting.

## Traders who have traded

Two more `scenario run --lockstep` had 4 nodes on 3 cores. Each trader deposited two random amounts, got one fill, and left two limit orders and a stop. Withdrawals and deposits
arrived at the activation, which a fork of depth 2 replaced. A wiped node, a dropping fork, a replaced signing key and restarts of the ledger and of a node followed.
A separate matcher replayed the orders of the ledger's blocks by the documented rules. Its balances were compared with the ledger's accounts.

| | `standard` | `fast` |
|---|---|---|
| Traders, fills | 40,000, 20,000 | 4,000, 2,000 |
| Open orders and stops at the closing | 80,000 and 40,000 | 8,000 and 4,000 |
| Custody's ledger balances at the end | 0 and 0 | 0 and 0 |
| Traders whose coins differ from the matcher's | 0 | 0 |
| Audit | No violation | No violation |

In `standard`, all those faults fell into the sweep, and the operators received exactly the fees: 135.800 COIN and 30.940 USD. `genesis export` then replayed 3,905 blocks and handed
custody over in 5 s, with 300 ms blocks. Every trader's tokens in the successor's genesis equalled the matcher's, and its 4 nodes credited a deposit and paid a withdrawal.

## A launch, its closing and its successor

A network in `fast` was launched with the commands of docs/launch.md and a cap of 15,000 KAL. It credited deposits up to exactly the cap and refunded one more base unit. The cap followed a
halved and a doubled price. It then closed with a listed token, an unbonding operator, an open stop, rotated keys, a dropping fork each second, and continuous deposits, withdrawals and token
transfers. Every coin was returned, and the successor traded the listed token. Two faults appeared:

| Fault | Cause and fix |
|---|---|
| An owner with a rotated key could not sign an entry, and the replaced key could. | An entry's key was compared with the owner's address. It is now compared with the account's authority on the ledger. |
| A token transfer through a node of the closed exchange was reported as rejected, and executed on the successor. | An operation names no exchange. After a theft the nodes halt, but after a closing they stay live. The clients now check the stage. |

## Independent test

The clients' check left a running Go client and most TypeScript calls (VENUE-1): a `Trader` that had read nothing since the closing got `rejected` for a token transfer that had reached the ledger.
The gateway now refuses what its own exchange would reject, for every client and for raw requests. A no-op then consumes the sequence number, as after any refusal. The clients keep their check, which saves those blocks.

A listing that activated after `closed` showed a supply that the successor lacked (VENUE-4). It now lapses. Its token still enters the catalog, without a supply, because ids are assigned when a vote passes.
