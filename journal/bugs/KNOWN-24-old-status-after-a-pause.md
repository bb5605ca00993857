# KNOWN-24: Old status after a pause

**Found by:** The journal listed it.

**How it showed:** A new subscriber got an old status without `stale`.

**Cause:** The hub sent its cached snapshot.

**Fix:** It reads the status for new subscribers.

**Cost:** One read for each group of new subscribers.

**Tests:** `TestNewSubscriberGetsACurrentStatus`. A later check removed the fix and saw the failure.
