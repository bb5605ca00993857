# RECORD-8: A refused call executed in a later call's request

**Found by:** A model that checked recorded cluster runs against the promises.

**How it showed:** A cancel carried a deferred transfer to a paused gateway, while the transfer's own request was refused.

**Cause:** Only a request's own transactions were marked as held.

**Fix:** The fixes of CLIENT-9 and RECORD-1: no refusal depends on the list of holders any more.

**Cost:** As there.

**Tests:** `TestCarriedPredecessorDoesNotFailWhileItsCarrierMayDeliverIt`.
