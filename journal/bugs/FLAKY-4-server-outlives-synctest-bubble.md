# FLAKY-4: a test's server outlived its synctest bubble

**Found** by a model that fixed recoveries. `TestReplicaOfTheEarlierReleaseIsUnderstoodAndGetsPlainAppends` panicked once with a deadlock, on an overloaded machine.

**Cause.** The test returned while its server was in `http.Server.Shutdown`, which polls a timer. A bubble's clock stops when its main goroutine returns.

**Fix.** The test waits for the server. It then passed 300 runs. The failure was not reproduced before the fix.
