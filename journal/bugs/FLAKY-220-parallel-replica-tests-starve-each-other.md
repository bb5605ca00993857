# FLAKY-220: parallel replica tests starved each other

**Found** by CI at b2e4ccc, which had passed on the same machine before. `TestShardsOfAnyReplicaOrMirrorCombineIntoTheBlock` took 96 s and failed with "no data for 5s".

**Cause.** By default `go test` runs one package for each CPU, and in each of them one parallel test for each CPU. With 32 CPUs that is 32 replica sets in one process under the race detector, beside 31 other packages. If the machine then supplies less than its nominal processor time, the product's own timeouts expire. Why it did so in that run is unknown.

The 88 parallel tests of `internal/ledgersim/service`, with the race detector and `GOMAXPROCS=32`, one run each:

| CPUs | `-parallel 32` | `-parallel 4` |
|---|---|---|
| 2 | 1 fails, 263 s | All pass, 224 s |
| 1 | 4 fail, among them CI's, 483 s | All pass, 318 s |

**Fix.** `make test` runs at most four tests of a package at once, and eight packages on 32 CPUs. On 2 CPUs nothing changes. FLAKY-5 and FLAKY-8 had the same cause, and their fixes covered single tests. No test's assertion, limit or workload has changed.

**Test.** All packages passed with these limits and `GOMAXPROCS=32` on 8 CPUs, in 554 s.

**Cost.** None in the product.
