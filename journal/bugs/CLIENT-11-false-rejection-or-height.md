# CLIENT-11: One node caused a double payment, or disabled a Trader

**Found by:** A model that tested the trader's write path.

**How it showed:** A node reported a paid withdrawal as rejected, or added 10^9 to an outcome's height.

**Cause:** Both were believed, and the observed height never falls.

**Fix:** A second node confirms a payment (KNOWN-13). A height over 20 blocks ahead of the clock is compared with every node's status before it is adopted.

That still adopted a false height from the first answer, or while no other node answered. Such a height is now lowered when a node answers `behind`, at most one node is near it, and a current node is over 20 blocks below it. An honest current node never is, so reads do not go back. A stream whose cursor is that far ahead ends with `cursor_expired` instead of retrying for ever.

**Cost:** One status request to each node for such a jump, and after each answer `behind`. The first read after a false height waits 5 s.

**Tests:** `TestOneNodeCannotMisreportAPayment`, `TestHeightThatOtherNodesContradictIsNotAdopted`, `TestHeightThatNoNodeCouldContradictIsLoweredOnceOneDoes`, `TestSubscribeEndsAtACursorThatCurrentNodesContradict`.
