# The heap's prefault doubled a devnet's memory

- **Found by:** a model that tested the [prefault](../page-faults.md), which caused it. No release has it.
- **How it showed:** After 25 s, the processes of `kaldera devnet` had 1,864 and 1,992 MiB of anonymous memory in two runs, against 1,024 and 985 with release 0.5.0. After 200 s they had 2,238 against 1,681.
  A gateway on that devnet had 73 and 79 MiB against 34.
- **Cause:** Each of the 30 nodes claimed its heap's goal at once. A small heap has little to gain, because it takes at most 64 faults of huge pages.
- **Fix:** No prefault while the goal is below 128 MiB. After 25 s the devnet then had 1,005 MiB, and the gateway 34.
- **Cost:** A gateway with more than about 25 MiB of live data still claims up to five times that, and at most 1 GiB more. The latency benchmarks were not repeated.
- **Test:** `TestOnlyALargeHeapIsPrefaulted`.
