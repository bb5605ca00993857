# CLIENT-130: A stale node's stream had no mark

**Found by:** The model that fixed WEB-122, by reading the code.

**How it showed:** With one listed node that had lost the ledger, `watchOrderBook` yielded its old book without `stale`. TypeScript's events and Go's messages had no mark with any number of nodes.

**Cause:** Stream messages have no `stale` field, and both clients followed the status only to choose among several nodes.

**Fix:** Each connection reads the status and then follows the status topic. Go sets `StreamMessage.Stale`, and TypeScript marks books and events. A stale node may send nothing more,
so TypeScript also yields its book again when the mark changes. Both clients marked the book of a real gateway that had lost the ledger, and neither did before.
Go's messages and TypeScript's events are not repeated. A Go program that needs the change at once subscribes to `status`.

**Cost:** With one node, the status topic and one status request for each connection. The web page sends no such request. If TypeScript's request fails, the mark is set until the topic's first status.

**Tests:** `TestStreamMarksMessagesWhileItsOnlyNodeIsStale`, and "a book is stale for as long as its node is" and "an event of the only node is stale" in `stream.test.ts`, fail without the fix.
