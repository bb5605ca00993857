# CLIENT-830: a swap fails while its best route has a listing without a receipt (open)

**Found** by the model that fixed [CLIENT-805](CLIENT-805-catalog-lacks-a-new-listing.md), and confirmed on processes by another. Just after GEM's markets had opened with the best prices, a swap from COIN to USD failed unsent in Go and in TypeScript.
With `via` set to KAL, Go's succeeded. GEM became usable 49 blocks after its listing.

**Cause.** The node chooses the route among all markets, but a client with a network id signs only those that a receipt proves. It asks for no second quote.

**State.** No fix was tried, because the release was due. A client could quote each middle asset that it knows.

**Test.** `TestExpectedFailureSwapAvoidsAListingWithoutAReceipt`. TypeScript has none.
