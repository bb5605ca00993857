# PAGE-11: an average price exceeded the limit

**Found by:** A model that tested 699c950e.

**How it showed:** A buy of 0.229 KAL with a limit of 4.137 showed an average price of 4.140.

**Cause:** The node and the TypeScript client divided the fills' rounded values by their quantity.

**Fix:** Both weight the fills' prices by quantity. Clamping to the limit would be wrong for an amended order, whose earlier fills had another limit.

**Cost:** `average_price` times `filled` can differ from `filled_value` by the rounding of each fill.

**Test:** "an average price stays within the limit ..." in `web/e2e/stops.test.ts`.
