# CLIENT-251: The example market maker exited at its start with its switch set

**Found by:** A model that tested the fixes of CLIENT-91.

**How it showed:** The maker exited when two honest nodes disputed the switch ([CLIENT-252](CLIENT-252-honest-nodes-dispute-the-switch.md)).

**Cause:** It treated every error of `CancelAllAfter` as fatal.

**Fix:** The client exports that cause as `ErrDisputedSwitch`. The maker logs it and quotes.

**Cost:** If one of two nodes lies, the maker runs with a wrong period after one warning.

**Test:** `TestMakerStartsWithADisputedSwitch` fails without the fix. On real processes, the maker kept running.
