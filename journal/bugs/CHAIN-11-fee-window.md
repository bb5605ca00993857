# CHAIN-11: gateways refused a funded maker's ladders

**Found by:** A model that tested 699c950e.

**How it showed:** After one ladder's 64 fees had lapsed, the account's window was 1, and no ladder fit again (E22).

**Cause:** Each unpaid fee shrank the window, down to 1.

**Fix:** It shrinks only to its initial 64. A lower one protected nothing: a transfer to a new account gives that a whole window. A cancel needs no room in it. A fork's blocks no longer count their fees twice.

**Cost:** An account can let 64 fees lapse again without moving its funds. That is part of EVM-3.

**Test:** `TestLadderWhoseFeesLapseLeavesRoomForTheNext` and `TestRepeatedHeightGrowsNoWindowTwice`. `TestWindowFollowsWhatAnAccountHasPaid` expects the new floor.
