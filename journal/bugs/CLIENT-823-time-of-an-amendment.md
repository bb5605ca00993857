# CLIENT-823: an amendment set an order's update time back to its creation

**Found** by a model that tested CLIENT-806's fix. The `REPLACED` event of a partly filled order had an earlier `T` than the fill before it, so a bot that sorts events by time would ignore the new price.

**Cause.** The store treated the continued order as new. Only the closure had the time of the amendment, and that fix removed it from the stream.

**Fix.** The order keeps that time.

**Test.** `TestAmendmentHasTheTimeOfItsBlock`.
