# LAST-711: a node that reports rules version 5 removes the placement deadline

**Found** by a model that tested CANCEL-702's fix. A proxy rewrote `rules_version` from 6 to 5 and held an order for 20 s. Neither client signed a deadline, and the order rested. Without the rewrite it was rejected as `placement_late`.

**Cause.** The clients took one node's word for the rules version (CALL-4), and then also omitted the switch condition and the exchange id.

**Fix.** While the last node reports a version below 6, an order first asks up to four nodes, and the first two that agree decide. Without two after a second, a tie counts for version 6: older rules reject such an order as malformed,
whereas one without conditions can execute late. A later statement of the selected node cannot change the decision for that order. Cancels and withdrawals ask nobody, so no other node can delay them or make them malformed.

**Rejected, unbuilt:**

- The highest version that any node has reported. One node that the client does not even use could then stop every order of a network with version 5.
- The version in the network descriptor. Clients of 0.5.0 could not decode it, and an upgrade does not change it.
- The version in the genesis. It proves nothing for a network that upgraded, and each command would have to download about 100 bytes for each trader, or refuse its order if a node withholds them.

**Cost.** None under version 6. Under version 5, a client with several nodes makes up to four reads every 30 s while it places orders, and its first orders wait for two answers, for at most a second ([CALL-820](CALL-820-silent-node-stalls-orders.md)).
If only two of its nodes answer there, one that claims version 6 makes its orders malformed ([CALL-821](CALL-821-unused-node-claims-newer-rules.md)). The selected node could do that before.

**What remains.** A client that reaches no honest node, such as one with a single URL, still takes the word of its node. No header, certificate or receipt states the rules version, so it has nothing to verify.

**Tests.** `TestOneNodeCannotDecideWhetherAnOrderHasConditions`, and "if its node reports rules version 5 and the others..." in `conditions.test.ts`. The tester's script has one node for each client, so a copy adds the other nodes' URLs.
The Go tests' nodes now report version 6 by default, because those that count an order's reads describe the current rules.
