# CORE-61: two candidates kept each other from a free seat

- **Found by:** a model that tested the fix of CORE-32.
- **How it showed:** With 99 seats and a leaver that the margin needed, two small candidates both stayed `eligible`. Either alone was seated.
- **Cause:** An election was tried with all candidates, who would take the leaver's seat, and then with none.
- **Fix:** Between those, rules version 4 tries the largest candidate alone.
- **Cost:** One more proposed set in a block without an election.
- **Test:** `TestTwoCandidatesDoNotKeepEachOtherFromTheLastSeat`.
