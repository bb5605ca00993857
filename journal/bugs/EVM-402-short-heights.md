# EVM-402: a launch accepted heights of 2 s

**Found by:** A model that read the launch's checks at 699c950e.

**How it showed:** A genesis with one block of 2 s in each height passed. Periods count 3 s for each height, so the bonds' lock ended a third early.

**Cause:** Periods count heights, and the launch accepts any from 2 s to 6 s. `chain-id` suggests at least 2.7 s, but nothing enforces that.

**Failed attempt:** `deploy` refused heights below 2.64 s. That also refused the manual's launch on a chain with blocks of 1 s, which both launch tests and the default network of the reproductions on geth use.
It still let periods end 12% early, and could not cover a chain that later becomes faster. It was reverted.

**State:** Open. The rules would have to count periods in time, or take the height's duration from the genesis.

**Test:** The expected failure `TestExpectedFailureLaunchRefusesHeightsThatShortenEveryPeriodByAThird`.
