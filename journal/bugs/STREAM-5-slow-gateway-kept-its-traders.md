# STREAM-5: a slow gateway kept its traders

**Found** by a model that ran the benchmark on separate machines. One gateway at 40% of the others' speed took its region's withdrawal p99 to 1.31 s.

**Cause.** Clients left a node only when it failed or was 3 s behind. A lower bound had made all traders move at once under load.

**Fix.** A node measures how late its outcomes are, and asks some clients to compare it with their other nodes. Both clients then send later calls to a clearly faster one. [slow-gateways.md](../slow-gateways.md#leaving-a-slow-gateway-early) has the options and figures.

**Cost.** Two new status fields, and up to eight status requests for each comparison.

**Tests.** `TestSlowNodeKeepsItsTransactionsAndLosesLaterCalls`, `TestComparisonSelectsOnlyAClearlyFasterNode`, `TestSlowNodeAsksAllClientsOnlyIfTheyLeave`, `TestOnlyARepeatedlyLateNodeAsksAnIdleSessionToCompare`, and `comparison.test.ts` and `trader-stream.test.ts` in TypeScript.

**Failed attempt.** The first rule let traders chase the least late of four overloaded gateways.
