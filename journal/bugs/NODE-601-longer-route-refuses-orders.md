# NODE-601: A longer route to the ledger made a healthy gateway refuse orders

**Found by:** A model that tested the fix of LIMIT-5, which caused it. It was in no release.

**How it showed:** In `fast`, at 2,000 calls and 40,000 quotes a second, a proxy added 150 ms to the gateway's round trip. The gateway fell to a quarter of the load, and 5,868 of 74,314 calls failed as overloaded. 699c950e refused none.
Two more ways to keep a limit showed only in Go tests: round trips that stay over 16 ms above their least, and a lack of traffic.

**Cause:** The limit fell in every period until the old least round trip expired. It ended only after up to 16 answered periods with almost no delay.

**Fix:** Three delayed periods with the same median, within an eighth of an interval, raise the baseline, because a queue would have grown or shrunk.
After eight periods within the delay's target, each further one counts towards the limit's end, and so do idle ones.
No call then failed after a rise of 150 or 400 ms in `fast`, or of 1.7 s in `standard`.

**Failed attempt:** Counting only the periods under the limit still refused 2 calls at 400 ms, and about 250 in `standard`.

**Cost:** A rise still limits orders for up to 2 s in `fast`. A queue that happens to stay the same is taken for a route until a quicker answer arrives.

**Tests:** `TestLongerRouteEndsItsLimit`, `TestLimitEndsAlthoughRoundTripsStayAboveTheirLeast`, `TestLimitDoesNotOutlastAnIdlePeriod`.
