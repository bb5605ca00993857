# LEDGER-32: replicas on their former machines confirmed each other

**Found** by a model that tested the ledger's fixes. Two of three replicas had moved. The third was cut off, the two started on their former
machines, and the partition healed. Final blocks were signed again beside a running signer. Three of five replicas did the same.

**Cause.** A replica counted another as confirmed although it knew a later incarnation of it. The cut-off replica then led without a head
check, because LEDGER-16 compared the head's age with the start of the process, and that process was old.

**Fix.** The head's age at the start of each term decides, whatever any replica remembers: 10 s, or two block intervals if that is longer.
Another history needs three blocks to make one final. A replica with a superseded incarnation counts toward no majority, which covers a quicker return.

**Cost.** 10 s more without blocks after any outage of 10 s, such as a partition of a majority. While the head is that old or is dated in the future,
a leader must last for 10 s to produce a block. The promise check excuses the wait only after an outage of a majority.

**Tests.** `TestHeadAgeAtTheStartOfATermDecidesTheHeadCheck` and `TestReplicaOnItsFormerMachineConfirmsNoOther`.

**Other options.** Waiting in every term would break the 6 s of a failover.
