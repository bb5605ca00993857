# CLIENT-802, CLIENT-804 and CLIENT-805: three calls of a running client ignored a new listing

**Found** by a model that tested the clients, which it started before the token GEM was listed.

- CLIENT-805: once GEM gave the best route from COIN to USD, every such swap failed in both clients, with nothing sent.
- CLIENT-802: Go refused a deposit whose memo ordered GEM.
- CLIENT-804: TypeScript sent that deposit, but a cancel-all that overtook it reported nothing, and the order rested.

**Cause.** A client reloads its catalog only for a symbol that the caller has named as an argument, and not for one in a node's route or in a memo.

**Fix.** Both reload it for an unknown market of a route or of a memo's order. Until that market is known, the order counts for a cancel of all markets.

**Cost.** An invalid order memo costs a read. A swap still fails while a listing on its best route has no receipt, which lasts until custody's next checkpoint; `via` names another route.

**Tests.** `client/listings_test.go`, and the last two of `memo-orders.test.ts`.
