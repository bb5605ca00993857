# FLAKY-7: a timed test killed a gateway before its traders had connected

**Found** by a model that stressed the newest tests. `TestBenchTradersLosesNoCallOnItsOwnThreeReplicas` failed in 2 of 2 runs on busy cores with its worker
process paused for 4 s at its start: "connect trader 11: open the page: connection refused". Contention alone did not make it fail.

**Cause.** `bench traders` schedules its fault by the wall clock, 4 s after it starts the worker in this test. A page that is still opening has no failover.
The test's ledger also produced a block every 200 ms. 14ae5588 had removed the test after failures under contention, and b78f11db restored it.

**Fix.** The test is removed again. `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` has the same fault on a manually stepped ledger, and accepts no error.
`TestBenchTradersChecksEveryCallOfItsWorkerProcess` covers the command, and passed with the same pause.

**Cost.** No test runs the command's own network of three replicas.

**The command.** Its fault now waits until every worker has reported that its traders are connected. `TestFaultStartsOnlyOnceTheWorkersHaveConnected` fails without that.
