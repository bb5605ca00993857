# FLAKY-3: tests of replicas lost their connections on a busy machine

**Found** by a model that ran `make test` on a busy machine. In `TestFollowerOfThreeReplicas`, pings timed out and a step got 503, "the ledger's leader changed".

**Cause.** A feedback loop that c6e7c95 has too. A short CPU queue raises the round trip on loopback above 10 ms, so each of the test's links sends a block's worth of padding. With the race detector that was the largest cost in the profile. Pings then missed their 3 s, a follower that loses its link ends its requests, and each new connection sent padding again. `ReplicaSet` stopped Raft's clock against slow machines, but not the pings' timeouts.

**Fix.** A connection from `Membership.DialContext`, which only tests set, gets no padding. In a `ReplicaSet` a ping times out only if the test has cut its link. The two tests whose requests must outlast an election within the product's 4 s no longer run beside all the other replica sets. They still depend on that wall-clock limit. No assertion or limit has changed.

**Cost.** None in the product.

**Tests.** `TestConnectionFromDialContextGetsNoPadding` fails without the fix. `TestFollowerOfThreeReplicas` with the race detector and `GOMAXPROCS=32` on two cores failed in one run of c6e7c95 and in one run before the fix, after 46 and 39 s. With the fix it passed four of four runs, in 11 s each.
