# LIMIT-12: nobody paid for a stream's bytes

**Found by:** `BenchmarkIsolation`, as a part of LIMIT-11.

**How it showed:** One client that followed a large topic on 100 connections slowed another's reads and streams.

**Cause:** An update is rendered once, but each connection's copy was written as fast as it was read. The backlog of a shared topic also had a bound only in messages.

**Fix:** All connections of a client share 64 MB of JSON text a second, with a burst of 2 MiB. A write of up to 16 KiB is free, so that a client's small topics never wait for its large ones on other connections.
A connection with 512 MiB of unsent messages ends.

Times the idle latency, alternately on two cores, with `-bench 'Isolation/Topic(Trades|Account)Prefix' -benchtime 12x`:

| Case | Before | After |
|---|---|---|
| 2,000 trades a block | 2.9, 3.3, 2.1 | 1.2, 1.1, 1.1 |
| A maker's 20,000 quotes a block | 1.7, 14, 4.3 | 1.1, 1.1, 1.1 |

**Cost:** One address can follow the account topics of about 90,000 quotes a second. Above that they fall behind and lose their connections, unless `api.requests_per_second_max` is higher. Compression earns no discount. [LIMIT-14](LIMIT-14-makers-exceed-the-stream-rate.md) later raised that rate on a node that keeps up.

**Test:** `TestOnlyLargeWritesWaitForTheClientsRate`, `TestStreamChargesItsClientForTheBytesOfLargeUpdates`, `TestBacklogOfASharedTopicIsBoundedInBytes`.
