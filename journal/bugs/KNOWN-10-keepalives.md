# KNOWN-10: keepalives delayed a failover by 25 s, and needed UDP

**Found** in the journal, and reproduced on three replica processes in network namespaces. G7 had the condition that replicas reach each other by UDP.

**Cause.** A replica took any high inbound rate for a full link. And it had only UDP for its keepalives, because a busy TCP connection sends nothing
new while its acknowledgements are in a full queue.

**Fix.** Replicas send each other a UDP probe at every tick. A link whose echoes are timely is not full, whatever its rate. Where no echo returns although TCP
works, a replica keeps 50 idle connections to each other one. An idle connection can send one message without an acknowledgement, so one keepalive in
400 ms lasts for the 20 s of a burst.

| Case | Before | After |
|---|---|---|
| A download of 160 Mbit/s at the leader, which drops the others' TCP packets | The next block after 26.4 s | 3.2 s |
| The same, and it drops their datagrams too | 26.8 s | 27.0 s |
| UDP blocked, 120 MB on 4,000 connections to the leader, 100 Mbit/s with a queue of 2 s | An election in 4 of 4 runs | 0 of 4 |

These runs had no added network delay. A burst at all three replicas caused no election before or after, in one run each.

**Cost.** 40 datagrams a second in each direction of each link. Without UDP, or toward a replica of an earlier release, 50 more connections. A ledger without UDP
now shares the remaining case, where it had failed over at once.

**Tests.** `TestKeepalivesDelayNoFailover`, `TestInboundBurstCausesNoElectionWithoutUDP` and `TestPathWithLateOrLostEchoesIsNotClear`. On real processes,
`known10_inbound_traffic.py` and `known10_burst_without_udp.py` (in commit e4885ee).

**Still open.** A leader that can send, receives nothing from the others, and has a high inbound rate sees exactly what a burst that drops all their packets
looks like. G7 says to keep it, and L7 to replace it. Only the link's capacity tells the two apart, and a machine does not know that of a bottleneck upstream.
`known10_inbound_traffic.py --all-packets` shows it [unless the host is overloaded](../timing-of-expected-failures.md), and `TestExpectedFailureDatagramsDelayNoFailoverFromAnUnreachableLeader` always. A flood of packets is the same case, and needs a filter upstream.

**Failed attempt.** A build that excused a full link for 3 s instead of 20, and 1 s after it instead of 5, replaced that leader in 5.8 s. But a burst of 120 MB
on 4,000 connections then unseated a healthy leader in 2 of 2 runs, against 0 of 2. Any trader can send that, so the limits stay.

**The bound.** The profile names only a link's least capacity, so it cannot tell the two cases apart either. `TestDatagramsKeepAnUnreachableLeaderOnlyForTheLongestCongestion` holds the 25 s after which such a leader is replaced.

**Failed attempt: no excuse for total silence.** A full queue still passes some packets, so a prototype stopped the keepalives once no datagram of a majority had arrived for 2.5 s, if UDP had worked before.
`known10_inbound_traffic.py --all-packets` then had the next block after 4.3 s. Bursts of 120 MB on 4,000 connections caused no election behind a queue of 2 s (one run) or 5 s (two runs).
But all six cases of `TestInboundBurstCausesNoElection` failed, because G7 is tested against a burst that loses every datagram for 6 s. A real link that does so was not found, and cannot be excluded.
By reading, the change also does nothing for a flood that passes some packets. It was discarded.
