# CLIENT-91: One node's false height postponed a trade key's expiry and the dead-man switch

**Found by:** A model that looked for CLIENT-85's mistake elsewhere.

**How it showed:** The first of three nodes added 1,000,000 to its height. At block 29, `trade-key grant --expires-in 1000` granted until block 1,001,029,
and `cancel-after 200` then set the switch to block 1,000,233.

**Cause:** `GetCurrentHeight` returned the height of one preflight.

**Fix:** Three partial fixes caused CLIENT-95, 111 and 112. One rule replaces them, for heights and block intervals: `decideClock` and `surveyNodes`.
Each node of the signed chain id has one vote, which is the ledger's head as it knows it. Two votes within 3 blocks, or the median of three, confirm a value. A reading advances by its age.
With one liar, a confirmed height is then at least one honest node's head, and at most 3 blocks above one's.

| Nodes | Order's expiry, file that only cancels, revokes or sets the switch | Switch | Grant, any other file |
|---|---|---|---|
| Two honest ones answer | Within 3 blocks of an honest head | The same | The same |
| Two disagree | The selected node's value | Set from that value, and reported as unconfirmed | Fails after 30 s |
| One of several answers | Its value | Its value | [Anchored](CLIENT-190-grant-needs-a-second-node.md) |
| One is listed | Its value | Its value | A grant that is sent is anchored. Otherwise its value |

A switch never waits for the second of two nodes. It examines the votes that have arrived with its outcome. An unsigned switch waits for them, and is refused if they dispute it. `GetBlockIntervalMs` reads the interval at each call, so a running `Trader` follows a change.
A node that has lost the ledger can still vote for 5 s, until it is stale. One without a known interval does not vote on it. One that was silent counts for a switch only within 0.1 s, until it has answered once.

**Cost:** One status request to each of up to eight nodes for every call, and one network request a minute. One of two nodes can make each renewal end as unconfirmed, although it executes.

**Still open:** A node that answers alone can move the switch. The client receives the same bytes from an honest last node, through which it must renew the switch.
An order must not wait for a second node, so its expiry has the same limit. The only listed node also supplies the interval of a grant and the height of a file.

**Failed attempt:** Anchoring every unconfirmed switch, on real processes with one lying node and one down. The ledger refused a height that was 1,000,000 too high. But a false interval
still turned `cancel-after 60s` into 30,001 blocks instead of 200, and an invented outcome still gave a success with no switch. So the liar kept its power, while each renewal through one or two nodes
needed one more request and failed without it. Signed headers could prove the interval, but no outcome.

**Tests:** `TestDeadlinesWithEveryCombinationOfNodes` runs every use with up to four nodes of ten kinds, and fails without the fix. `TestDisputedSwitchIsSetAndReportedAsUnconfirmed` and `TestRunningTraderFollowsAChangedBlockInterval` do so too.
`TestSwitchIgnoresTheFalseHeightOfTheLastNode` is the expected failure.
