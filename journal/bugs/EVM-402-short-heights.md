# EVM-402: a launch accepted heights of 2 s

**Found by:** A model that read the launch's checks at 699c950e.

**How it showed:** A genesis with one block of 2 s in each height passed. Periods count 3 s for each height, so the bonds' lock ended a third early.

**Cause:** Periods count heights, and the launch accepts any from 2 s to 6 s. `chain-id` suggests at least 2.7 s, but nothing enforces that.

**Failed attempt:** `deploy` refused heights below 2.64 s. That also refused the manual's launch on a chain with blocks of 1 s, which both launch tests and the default network of the reproductions on geth use.
It still let periods end 12% early, and could not cover a chain that later becomes faster. It was reverted.

**Fix:** `chain-id` suggests heights of at least 2.97 s, and `deploy` refuses those below 2.94 s. Local chains are exempt, as a devnet's interval is: their owner selects the pace, and their coins have no value. `verify` still accepts 2 s, so that an operator can join a running exchange.

**Cost:** With blocks of 0.45 s a height has 7 blocks instead of 6. The launch tests, whose heights last 2 s, now use the chain id 31337.

**What remains:** A chain can become faster after the launch. `blocks_per_height` is in the contract, so the rules would have to count every period in time. That was not attempted.

**Test:** `TestTimingSelectsHeightsOfAboutThreeSeconds`, and the expected failure `TestExpectedFailureRunningExchangeHasHeightsThatKeepItsPeriods`.
