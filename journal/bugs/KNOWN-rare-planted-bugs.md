# Two searches of the simulation depended on a few seeds

- **Found by:** a model that read CI's output.
- **How it showed:** The search for `rotation_before_refunds` once ended only at seed 176 of 200, so any change of timing could have failed CI.
- **Cause:** The bug needs a rotation that removes most of the bonds at a full limit. The obstruction of version 2 needs a large book, which 3 of 200 seeds have, and a taker that no other fault rejects.
- **Fix:** `scheduleRareFaults` adds both situations. No check and no seed count changed.
- **Result:** 10 of the 100 odd seeds up to 200 find the first, from seed 17. All of the first 6 seeds with a large book find the second. With nothing planted, seeds 1 to 400 pass.
