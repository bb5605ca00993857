# The weight cap does not follow the median

## Problem

The design of rules version 2 kept the cap of version 1: twice the median bond, recomputed at each election. Leaving needs no
approval and moves the median, so a coalition can change other operators' weights. Both rows were found on paper and then
run; `TestLeavingDoesNotShiftTheWeightCap` shows that they succeed under version 1.

| Coalition | Others | Who leaves | Share before | Share after |
|---|---|---|---|---|
| 49 bonds of 10, 30 of 1,000 | 21 of 1,000 | Two large members; the cap falls from 2,000 to 20 | 59% | 71% |
| 3 bonds of 1, 9 of 1,000 | 10 of 1, 3 of 1,000 | The three small members; the cap rises from 2 to 2,000 | 57% | 75% |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The cap never rises without approval | Leaves the first row open |
| Recompute it only in a rotation that has an approved change | The coalition leaves and waits for any admission |
| Let it drift slowly | 63% is exactly 70% of 90%, so the guarantee has no slack; drift only delays the theft |
| A leave that changes another weight needs approval | With unequal bonds, 30% of the weight could lock in most bonds |
| Fix it at twice the median of the genesis, or of the activation of version 2; a vote on `weight_max` changes it | Kept |

A weight now changes only by a threshold decision, so a coalition's own leave can only lower its share. The collateral argument
holds for any cap: the smallest half of the bonds has at most half of the weight, and the most weight for each unit of bond.

## Cost

If most large operators leave, the remaining large ones are no longer capped by the small ones, and one may be able to block
alone. Operators should vote the cap down before that. If all bonds grow past the cap, all weights are equal until they vote it up.

## Related rules

- An operator that leaves the elected set loses its approval. Otherwise a coalition could keep approved weight outside the set,
  and add it at a time of its choice.
- An approval names an amount. The largest amount that the threshold covers counts, so approvers need not agree exactly.
- The activation of version 2 keeps only elected bonds. A version 1 approval took a simple majority and covered any amount.
  The cost is that an operator in cooldown at that block needs a new approval.
- Decisions count the elected weight, so suspending the objectors passes nothing.
