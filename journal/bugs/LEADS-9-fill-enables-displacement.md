# LEADS-9: after a fill, bids of the same block displaced near bids

- **Found by:** a model that followed the leads of other testers.
- **How it showed:** In one block a trader took a bid of 8,000 COIN, bid 7,000 and 3,000, and cancelled both. Another trader's near bid was displaced.
- **Cause:** A cancel lowered `standingHeld`, but a fill did not, so the earlier bids seemed to leave no room.
- **Fix:** In rules version 4 a fill lowers it too.
- **Cost:** In that block, the second of those bids is refused.
- **Test:** `TestFilledBidsLeaveRoomForTheBidsOfTheirBlock`, which runs both versions, and the reference model.
