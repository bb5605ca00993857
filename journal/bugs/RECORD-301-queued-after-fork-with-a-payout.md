# RECORD-301: a trader stream said `queued` for an included transaction after a fork

**Found by:** A model that ran the promise check on geth at a8db226b.

**How it showed:** Twice in one run, `queued` preceded `included` by up to 441 ms (A7). Both transactions had an evicted bid, and so a payout.

**Cause:** By reading, only the history could describe an outcome with a payout and an open order. That was a remainder of [STREAM-6](STREAM-6-queued-after-fork.md).

**Fix and test:** Those of [READ-30](READ-30-outcome-with-payout-and-open-order.md), which removed that case. No repeated run on geth has confirmed it.
