# WEB-60: one node's false height failed a payment that then executed

**Found by:** A model that examined which heights the TypeScript client believes.

**How it showed:** A proxy before the second of three nodes added 3 to each height. A transfer whose sequence number was taken by a block that was not final threw
`TransactionFailed`. A fork dropped that block, and a copy of the transfer executed. With 1,000 added, a deposit without funds failed as `expired`, and a copy executed
once the wallet had them. Neither happened with true heights. This broke C4 and C9.

**Cause:** Two nodes had to give the same code, but the height of the last answer alone made a conflict or an expiry final. The Go client already needs two.

**Fix:** With several nodes, two must report a height that makes the expiry final, or call the conflict final (RECORD-60).
In the script that showed the bug, the transfer now succeeds, and the deposit fails through a no-op and never executes.

**Cost:** One more request and retry delay, at most 4 s by default, before such a failure. If one of two nodes is lost first, the call throws `OutcomeUnknown`.

**Tests:** In `failure-proof.test.ts`, "a payment outlasts a conflict that a fork ends", "one gateway's false height does not make a refused payment expire" and
"stale gateways neither hasten nor prevent the failure". They fail without the fix.
