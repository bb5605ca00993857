# CALL-821: the unused one of two nodes can make every order malformed (open)

**Found** by a model that tested LAST-711's fix, which caused it. Under rules version 5, a proxy made the second of two listed nodes report version 6. All 20 orders were rejected as `malformed_operation`, in both clients and on both transports. Earlier clients placed them.

**Cause.** A tie counts for version 6. The same two answers come from an honest second node and a selected one that conceals version 6, so no count of answers can serve both cases.

**State.** Open, with no attempt at a fix. LAST-711's fix stays, because a late order can lose money without an error, whereas this order fails visibly. It needs a dishonest node, and a third node or the activation of version 6 ends it.
The receipt of such a rejection could overrule the tie, but only until the next poll, because the rules can change.

**Test.** `TestExpectedFailureUnusedNodeOfTwoCannotAddConditionsUnderOlderRules`.
