# RECORD-2: Inclusion of an orphaned block

**Found by:** A model that checked recorded cluster runs.

**How it showed:** A line reported an inclusion that its block's chain lacked.

**Cause:** A wait that was done but unsent was not read again after a fork.

**Fix:** A new head resets each unsent stage other than a refusal.

**Cost:** More reads while blocks arrive.

**Tests:** `TestCompletedWaitIsReadAgainAtTheHeadThatItsLineNames`, `TestHistoryOfAnotherBranchGivesNoInclusion`. At first no test failed without the check of the history's branch. One now does for each part.
