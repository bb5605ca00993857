# CLIENT-831: a client that takes its node's word keeps a false symbol (open)

**Found** in Go by a model that tested CLIENT-805's fix. Another confirmed it on processes, in both clients and without a network id. A proxy briefly called the listed token GEM `FAKE`.
After the proxy had become honest, both clients refused `GEM/COIN`, and TypeScript still placed an order for `FAKE/COIN`. Without the false answer, or in TypeScript with the network id, GEM was usable.

**Cause.** A catalog only grows: `LatestCatalog` accepts one that extends the current one, so a true listing cannot replace a false one.

**State.** No fix was tried, because the release was due. A replacement would change the meaning of market ids that open calls have already resolved.

**Test.** `TestExpectedFailureTrueListingReplacesAFalseOne`. TypeScript has none.
