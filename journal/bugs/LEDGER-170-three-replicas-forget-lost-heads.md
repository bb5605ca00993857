# LEDGER-170: of three replicas, the followers continued after their leader had seen the proof

**Found** by a model that tested the ledger. All three replicas were restored and rebooted. The only running signer stopped the leader, and was then killed.
The followers elected a leader and replaced a final block (G8; 2 of 2 runs).

**Cause.** The fix of LEDGER-130 sent the proof only among more than three replicas. It assumed that the objector is a replica, which exits too.

**Fix.** A replica sends it whatever their number.

**Cost.** That exit can take 5 s longer while a replica is silent. All three directories then hold `lost-heads.json`, instead of two.

**Test.** `TestLeaderOfThreeReplicasPassesLostHeadsToItsFollowers`.
