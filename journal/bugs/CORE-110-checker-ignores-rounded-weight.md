# CORE-110: the simulation's checker ignored the rounding of a suspended key's weight

**Found** by seed 6019 at d3c300f. A coalition had 2,553,653 of 3,648,076, one unit below the threshold. One of its own members, with weight 300,745, was suspended.
The coalition then had exactly the ledger's threshold of 2,343,132.

**Cause.** The suspended key's 30% is 90,223.5, which the rules round up, so that the elected threshold can always pay. G1's bound of 63% is not affected.
The checker also applies a bound of 70% while no honest signer is suspended, and that one left no room for the rounding.

**Fix.** For a coalition of 70% only, the checker allows the units that this rounding adds, at most one for each suspended key. The rules are unchanged.

**Test.** `TestMinorityCheckAllowsExactlyTheRoundingOfASuspendedKey` fails without the fix.
