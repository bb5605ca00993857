# PUBLIC-6: the heap's prefault multiplied one client's incomplete requests

**Found by:** A model that ran the reproductions of earlier bugs again. The [prefault](../page-faults.md) caused it, so no release has it.

**How it showed:** One address held incomplete submissions behind nginx. The memory of nginx and a small gateway rose by 290 to 327 MiB, against a bound of 256, and 167 to 184 with 699c950e (A16).

**Cause:** The requests raised the live heap to as much as 47 MiB, and so the collector's goal to 275 MiB. That exceeded the 128 MiB from which a node claims its whole goal. Without the prefault, the rise was 164 to 176 MiB in nine runs.

**Fix:** The prefault starts at a goal of 384 MiB, which one client's requests do not reach. The gateways of the prefault's benchmark have goals of about 570 MiB.

**Failed attempt:** A bound of 256 MiB came from one run with a goal of 218, and failed in one of two runs. The goal depends on when the last collection ran.

**Cost:** A heap with a goal of 128 to 384 MiB takes its up to 192 faults under load again. At the peak load on 14 cores of a busy machine, alternate runs had a withdrawal p99 of 1.8; 6.9; 4.7 s with this bound, and 2.6; 1.0; 11.1 s with the old one. The generator fell behind in all three runs with this bound, so a cost is neither shown nor excluded.

**What remains:** Above that goal, whatever clients hold still raises the claim, by at most 1 GiB. Any traffic would fill the same memory with garbage.

**Test:** `TestOnlyALargeHeapIsPrefaulted` now includes that goal, and failed without the fix.
