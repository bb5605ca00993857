# CLIENT-91: One node's false height postponed a trade key's expiry and the dead-man switch

**Found by:** A model that looked for CLIENT-85's mistake elsewhere.

**How it showed:** The first of three nodes added 1,000,000 to its height. At block 29, `trade-key grant --expires-in 1000` granted until block 1,001,029,
and `cancel-after 200` then set the switch to block 1,000,233.

**Cause:** `GetCurrentHeight` returned the height of one preflight.

**Fix:** Three partial fixes caused CLIENT-95, 111 and 112. One rule replaces them, for heights and block intervals: `decideClock` and `surveyNodes`.
Each current node of the signed chain id has one vote. Two votes within 3 blocks, or the median of three, confirm a value. A reading advances by its age.
With one liar, a confirmed height is then at least one honest node's head, and at most 3 blocks above one's.

| Nodes | Switch, order's expiry, file that only cancels or revokes | Grant, any other file |
|---|---|---|
| One listed, apart from other chains | Its value | Its value |
| Two honest ones answer | Within 3 blocks of an honest head | Confirmed |
| Fewer answer, or two disagree | The selected node's value | Fails after 30 s |

A file's votes are the ledger's head as each node reads it, so halted nodes still serve a wallet transfer.
A node that has lost the ledger still votes for 5 s, until it is stale. One without a known interval does not vote on it. One that was silent counts for a switch only within 0.1 s, until it has answered once.

**Cost:** One status request to each of up to eight nodes for every call, and one network request a minute. With several nodes, a grant or a file needs a second one, as a payment does.

**Still open, and why no client can tell:** Let node A report height a while the true height is b, and let every other node be silent, or one of them report b.
The client receives the same bytes if the true height is a and the other node lies. It must renew the switch through an honest last node, so it signs from a in both cases.
The lower value is not safer: it lets an unselected node cancel all orders. An earlier confirmed height does not decide either, because the ledger may have stopped, or restarted with another interval.

A client that had the producer's key from the genesis could refuse an overstated height, and so would the ledger if the transaction were anchored to that block. Neither was built.
Neither covers an understated height or a false interval, and a refused anchor blocks the lane of the trader's cancels until a no-op replaces it.

**Tests:** `TestDeadlinesWithEveryCombinationOfNodes` runs every use with up to four nodes of ten kinds, and fails without the fix. The scripts of CLIENT-92, 95, 111 and 112 pass.
`TestSwitchIgnoresTheFalseHeightOfTheLastNode` is the expected failure.
