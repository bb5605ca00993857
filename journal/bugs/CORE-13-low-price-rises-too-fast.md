# CORE-13: a low price rises by up to 9% in 10 blocks instead of 1% (minor)

- **Promise:** X18 ("In 10 blocks it ... rises at most 1%").
- **A user sees:** KAL/USD rises from 0.011 to 0.021 in 100 blocks (91%). Expected: about 10%.
- **Trigger:** the price has fallen to 0.010 (the script uses `set-price` and `--clear`), and one bid of 5.50 USD stands at 0.05.
- **Cause:** `internal/controller/pricefeed/feed.go`, `computeStepRange`, rounds the rise up to a base unit in every period. CORE-8 is in the same function, but has another cause. By arithmetic, the default ASH/USD price of 0.250 already rises by 1.2%.
- **Harm:** after a crash of KAL, the limit can be raised several times faster than documented.
- **Repeated:** 2 of 2. **Control** (start at 10.000): 10.5%, 1 of 1.
- **Suggested fix:** rounding down would freeze prices under 100 base units. Round down, and add one base unit only in the matching fraction of the periods, chosen by the period number. Needs no rules version.

Found by a model that tested this part. The bug is open.
