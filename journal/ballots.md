# Ballots, vote rules and price rises

An independent review reproduced six weaknesses in the first version 2 rules, on networks of replicas.

| Strategy | Before | After |
|---|---|---|
| 18 of 30 complete five expulsions that four honest owners supported at different times | 72%, custody emptied | 62% |
| 15 of 25 complete nine raises that had seemed to fail | 70.6%, custody emptied | 61.5% |
| 13 of 25 report 1,000 times the price | Bids of 4,000,000 COIN against a limit of 240,000 | The price stays |
| The threshold votes a 10% maker fee and a long heartbeat interval for the next block | A resting ask loses 10%; feeds stay fresh for 248 blocks | Refused |
| Version 1 votes a threshold of 50% for the activation height | 13 of 25 move the coins under version 2 | The genesis values return |
| 9 of 30 name keys that no node holds | No rotation | No rotation; see below |

## Old ballots

A coalition gains nothing by completing one ballot late, since it could have completed it at once. The harm is the sum:
each honest owner consented to one change of the weights at a time.

| Option | Verdict |
|---|---|
| Expiry alone | Too weak: the five expulsions took 525 blocks, and cold keys need far longer than that |
| Expiry after `notice_blocks` | Test networks set it to 1, and owners could not vote in turn. The lifetime is a constant day |
| Drop expulsion ballots when the node recovers | A signer could avoid expulsion by alternating its health; does nothing for raises |
| One decision a block, which clears every ballot | Two admissions sent together fail, although the voters consented to both |
| **A decision voids the ballots of earlier blocks, unless their voter cast both in one block** | Chosen, with expiry |

Only the last was built. Decisions are tallied oldest ballot first: otherwise a block boundary inside a batch of approvals lets
the later one void the earlier. The first form voided ballots after each decision, which is cubic in a block with 400 decisions;
now only the block's first does. The cost: owners who decide on two operators in separate blocks vote twice on the second.

A passed approval could be held back too. It now covers only the bond that exists when it passes, and a candidate's lapses after
a day unless it is waiting for a seat. Parameter and market votes expire after a day. A limit on the activation height would
need no state, but would forbid a longer notice. `bond_min` and `weight_max` change weights without voiding ballots; they need notice.

## Vote rules

| Rule | Parameters | Reason |
|---|---|---|
| Floor or ceiling, and notice | Threshold, margin, `signers_min`, unbonding, notice, suspension, admission, freeze | G1 and G2 |
| Ceiling and notice | `feed_fresh_blocks`, `heartbeat_interval_blocks` | Either one delays a stale price |
| Ceiling and notice | Accounts, orders, payout queue, checkpoint and snapshot intervals | G6, balance proofs and start time |
| Notice | `rules_version`, `bond_min`, `weight_max` | Neither direction is safe by itself |
| Notice for a rise to over 100 basis points above genesis | Both fees | A resting order loses at most 1% more. The documented vote 100 blocks ahead still works |
| Notice beyond half or twice the genesis value | Account share, price band, silence, cooldown, reweight interval | Extremes remove a protection; tuning does not |
| None | `custody_cap`, `lag_blocks_max`, market rules | The cap and a halt are emergency controls. The lag has a narrow range and only suspends |

Ranges refer to the genesis value. Relative to the current value, a vote in each block would compound.

## Price

A rise stops at the price that a whole quorum reaches; a fall still follows the median. The quorum is at most the payout threshold,
so any set that pays can still move the price both ways in one block. The default feed follows a 5% rise in 66 blocks instead of 65.
A third of the weight can now prevent a rise, and half of the reporting weight can still force a fall. Both only lower the limit.

## Keys

A rotation used to seat a new key that no node had proved to hold. The seated key now stays until the new one is healthy.
That does not unblock the review's case: naming a key makes the operator silent, and no rotation is confirmed with 30% silent.
Counting the old key's heartbeats would gain nothing, because the same 30% can stop sending them.

## Showing open and voided ballots

Owners could not see a deadline, or that a decision had voided their ballots. The state does not record voided ballots, and adding
that would have needed a rules version. Deriving them from the history would fail on nodes without one. So each operator's entry
keeps them in fields that are neither hashed nor encoded. They follow forks with the rest of the registry, and a node that loads a later
snapshot lacks them.

The API lists who has voted, and the CLI derives who has not. One signer can open over 800 proposals, and 99 missing owners for
each would be an answer of several megabytes. For the same reason, only 100 proposals get their own metrics.
