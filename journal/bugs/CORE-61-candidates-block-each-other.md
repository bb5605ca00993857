# CORE-61: two candidates kept each other from a free seat

- **Found by:** a model that tested the fix of CORE-32.
- **How it showed:** With 99 seats and a leaver that the margin needed, two small candidates both stayed `eligible`. Either alone was seated.
- **Cause:** An election was tried with all candidates, who would take the leaver's seat, and then with none.
- **Fix:** Between those, rules version 4 tries the largest candidate alone.
- **Cost:** One more proposed set in a block without an election.
- **Test:** `TestTwoCandidatesDoNotKeepEachOtherFromTheLastSeat`.

## When only a smaller candidate fits

- **How it showed:** In a test of the registry, a large candidate whose lag would have delayed the threshold kept a smaller one `eligible`, which alone was seated.
- **Fix:** The election also tries the largest candidate that is on time, and the smallest.
- **Cost:** Two more proposed sets in a block without an election. With 99 signers, 70 leavers and 100 to 150 lagging candidates, a proposal took 86 to 130 ms
  instead of 45 to 56, in single runs on busy cores. That is why not every candidate is tried.
- **Limit:** A lagging candidate between those still waits if the margin needs more weight than the smallest has.
- **Test:** `TestLaggingCandidateDoesNotKeepASmallerOneFromItsSeat`.
