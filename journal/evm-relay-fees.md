# Who pays for gas on an EVM chain

A relay paid the gas of anyone's orders, offered one fixed tip, and spent up to 37% of settlement's gas on calls that reverted.

## Reimbursement

| Option | Result |
|---|---|
| Take the fee before the operation | An order or a withdrawal of the whole balance fails, and an account whose funds are all in orders cannot cancel. |
| Take the withdrawal fee from its amount | Clients verify that a payout has the requested amount. |
| Reject an operation that cannot pay | The relay has already paid its gas. |
| Store a debt | Every account's leaf and proof would change, and an abandoned account still pays nothing. |
| Take what the block has left available | Built. It needs no state, and no client changes. |

So the state machine guarantees no payment, and the gateway bounds its loss. Checking the balance is not enough: an account's first order can hold everything, and the rest then fail unpaid.
The window of pending fees therefore starts at 64, the largest ladder, and grows only with paid fees. That is 370,000 gas for an account whose deposit and grant cost about 70,000.
One gateway cannot know what the others have pending, which remains a known issue.

The first design put the withdrawal fee into the signers' pool, because no log named a batch's submitter. An operator would then have gained by leaving its relay empty. The contract now logs the caller.
The pool holds at most a minute of trading fees, so it covers checkpoints and rotations, but little of a refund storm.

Fees follow bytes, not weight: a ladder of 200 quotes is padded to the bytes of 64 orders.

## A stolen trade-only key

Anyone may relay, so the key's thief could post rejected cancels and collect one fee for each, until the account was empty. That needs no counterparty and no market.

**Invariant:** an account pays for a key's operations at most as often as its own key has allowed in the grant.

| Option | Result |
|---|---|
| Pay only relays that an operator has registered | Rejected unbuilt. An independent gateway would earn nothing, and the thief could still spend the balance through an operator's gateway. |
| Pay delegated operations' fees to the signers' pool | Rejected unbuilt. It has the second flaw too, and a gateway gains by relaying nothing. |
| Cap the fees of one block | Rejected unbuilt. It needs no state, but only slows the loss, and limits a maker. |
| An allowance in each grant, counted in fees | Built. On geth, a thief's bundle of 20 operations collects the 3 fees of its grant. |

The allowance counts fees, not coins, so one default fits every network: 10,000 have the price of about 100 million gas, or 2.5 native coins at 25 gwei. A maker sets more, and risks that much.
Only a paid fee counts against it. A grant on the simulated ledger stores none, so its state hashes are unchanged. A key without an allowance is treated like an account without available funds: it can still cancel.

## Cancels behind refused orders

A bot whose funds were all in one order kept sending more. Each refusal left a sequence number for a no-op, and beyond the free ones, a cancel waited a minute for each.

No rule of the gateway can fix that. Whatever it relays ahead of a cancel, a sender can take for free, by posting another transaction with the cancel's number. So the client bounds the gap: once a no-op is refused
for lack of funds, it signs no further order until that number is consumed. On geth, after 250 refused orders at four a block, `CancelAll` took 2 blocks. Without the rule it had not executed after 120.
A burst can still leave more than the 32 reserved no-ops. A gateway also learns a key's account from the blocks, so that the key's first request after a failover may be a no-op.

## Fees and duplicates

A fixed tip loses to any traffic that offers more. A relay now offers the lower quartile of the tips in a block that is 80% full, and 15% more after each height.

A reverted batch still pays for its bytes, up to 2 million gas. Turns of 150 ms were shorter than the spread of the nodes, so the first turn is four times as long. A relay that finds its call
useless replaces it with a transfer of 21,000 gas. Of two pending copies, that of the lower address stays.

## Padding

A few bytes could declare the weight of 510 operations, so the budget of large transactions cost under a million gas to exhaust. Requiring the bytes in the operation would have changed both clients' encoders.
The relay appends zeros to the bundle instead. A wallet's own `sendOperation` has none.

## Rotation

A rotation to 100 keys costs 782,000 gas, against the prototype's 577,000. It carries each seat's owner, so the calldata floor of EIP-7623 alone is about 616,000. Assembly for the seats' loop gave 703,000, and was not kept.
Even that exceeds 664,000, which is 15% above the prototype. The owners cannot be omitted, because they decide which substitutes count. The excess is the gas of 20 orders for each rotation, so it stays.

## Independent test

| Found | Cause | Fix |
|---|---|---|
| Once an order held all funds, a further order's call hung, and blocked the key's lane | A client ends a refused transaction with a no-op, and only an admitted transaction earned one. | Each account starts with 96. |
| A funded account could have no-ops relayed for ever | A transaction earned its no-op at admission, also if no block included it. | Only a paid fee earns one. |
| A repeated `deploy` kept waiting after a rise of the base fee | geth replaces a transaction only if the tip rises too. | It doubles the tip, up to four times. |

A no-op that names its account would pay for itself and need no allowance. It would change both clients and the no-op's id, and was not built.

1,500 random chains with fees from 0 to the largest amount, forks, refusals, claims and a snapshot broke no invariant. On a devnet with four nodes, an order, a stop, a swap, a ladder and a withdrawal
of the whole coin balance paid the documented fees, and the audit found no violation.

### Allowances and gaps

On geth with four nodes, a key with an allowance of 3 paid 3 fees, and then sent 100 orders at three a block. Its `CancelAll` took 2 blocks, behind 28 unresolved orders, of the 32 that may be.
After a second grant, the same client's next order took 1 block. A reorg of two blocks restored two fees of the allowance, and a killed node returned with the others' state hash. The audit accepted every fee.

| Found | Fix |
|---|---|
| For a used allowance, the page advised a deposit, and the CLI's hint blamed waiting transfers. | Both name the allowance. |
| Behind a refused no-op, both clients blamed the nodes' capacity, and Go's waiting calls reported only their timeout. | The errors name `operation_fee`, or quote the refusal. |

The reference model and the simulation have no relay fees, and so no allowances. The audit and `TestRelayFeesAndRefusalsSurviveForksAndSnapshots` check them.
