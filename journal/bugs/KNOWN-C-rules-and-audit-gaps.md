# Gaps in the simulation and the audit

- **Found by:** earlier reviews, which this journal records.

| Gap | Now | Test |
|---|---|---|
| The simulation lost at most one key, and only computed what a loss of 30% would do | `LosesKeys` destroys keys up to that bound, also during suspensions, and replaces them. Seed 13 freezes version 3. Version 4 survived 251 lost keys in 40 seeds. | `TestLostKeysFreezeVersion3WithNothingPlanted`, `TestLostKeysFreezeNoCurrentVersionWithNothingPlanted` |
| The simulation has no false prices | Refuted: a coalition reports them in `attack_high_price`. | The planted bug `median_raises_price` |
| The audit did not check the division of fees | No operator may gain more than its weight's share of the pool. | `TestFeesOfAnotherOperatorAreReported` |
| The audit missed a withdrawal that executed twice, over 4,096 blocks apart | It keeps each account's last withdrawal by lane. A repeated deposit moves coins again, so its second refund is correct. | `TestWithdrawalThatIsRepeatedAfterACompactionIsReported` |

The first bound on fees raised a false alarm in one seed: a rotation in a block that also distributes the pool divides the remainder again.
