# NODE-150: a batch missed the deadline of posted signatures in one simulated run (open)

- **Found by:** simulation seed 4680, at 4a42f33.
- **How it showed:** Batch 45 of block 47 was not pending before block 52, although a threshold could use the posts (G4).
- **Cause:** Not traced. No fix was tried.
- **Test:** `TestMissedPostDeadlineIsFoundWithNothingPlanted`, an expected failure.
