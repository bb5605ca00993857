# Replicating the ledger

## Problem

One machine produced the blocks, and its disk was the only copy with the accounts, so a mirror could not be promoted. The target
was the next block within 6 s of losing any machine, over links of 150 ms and 100 Mbit/s, with nothing published lost.

## Choices made by reasoning, not by building both

| Question | Chosen | Rejected |
|---|---|---|
| Library | etcd's Raft. It has no I/O, so we decide when a replica may vote, and its asynchronous writes keep a 6 MB sync from delaying heartbeats. | HashiCorp's Raft has a transport, but its snapshots are whole files, and our state is a chain of years. |
| What an entry holds | Sealed blocks, about 47 bytes an operation. | Submissions. With keys and signatures they are about 150 bytes each, so 120,000 a block to two followers would fill the link. |
| Mempool at a failover | It is lost, and every block stream ends, which nodes and senders already take as a reason to resubmit. The new leader waits 0.8 s for them. | Replicating it, for the same reason. |
| Admission during a commit | It waits, so no answer reflects an uncommitted block. That is 0.4 s of each interval at 30,000 operations and 1.2 s at 120,000. | A second, committed view of the accounts. |
| Replacing a replica | Constant membership. The replica stays out of Raft until the leader has committed an entry without it, and then copies the chain up to that entry. | Membership changes, which need the operator to know that a disk is old. |

## Knowing that a disk is old

[Restarting a ledger replica](ledger-restarts.md) has the rule, and the fingerprint that failed before it.

## Elections

Method: real processes on a busy 32-core machine (load average 30 to 50), behind a TCP proxy that adds 75 ms each way and shares
100 Mbit/s among all links. It does not model TCP slow start or loss, and a transaction had 100 operations. The leader got SIGSTOP
at a random time in the last two thirds of an interval, and was then replaced with an empty directory. Nobody resubmitted, so the
first block after a failover was empty; a full one adds up to the commit time.

| Replicas, interval, operations | Failovers, each design | Slowest commit | Random timeouts: slowest next block | Longest gap | In turn: slowest next block | Longest gap |
|---|---|---|---|---|---|---|
| 3, 3 s, 30,000 | 10 | 0.5 s | 4.0 s | 6.5 s | 2.3 s | 4.6 s |
| 3, 3 s, 120,000 | 8 | 1.5 s | 3.3 s | 4.8 s | 2.9 s | 5.2 s |
| 5, 3 s, 120,000 | 6 | 2.2 s | 5.5 s | 7.8 s | 2.3 s | 4.8 s |
| 3, 500 ms, 1,000 | 10 | 0.3 s | 3.7 s | 4.0 s | 1.9 s | 2.1 s |
| 3, 100 ms, 100 | 10 | 0.3 s | 4.2 s | 4.3 s | 1.5 s | 1.6 s |

We had guessed that Raft's random timeout of 0.75 to 1.5 s (24979ef) would do. Its medians were close, but followers lose a leader
at the same moment, and a round trip is a fifth of that range, so votes split repeatedly. So the replica after the last leader
campaigned at 0.8 s, and each further one 0.2 s later. The 39 failovers whose next term we recorded each took one.

That was a mistake. A restarted replica forgets the last leader, so two could share a turn and split the vote for ever. Raft's random
timeout is back, at 1 to 2 s. To keep its split votes rare, a replica drops a pre-vote request that crosses its own from a higher id, and
does not compete for 0.3 s after granting one.

The table has 1,000 simulated failovers for each cell (`TestNextBlockFollowsALostLeaderWithinSixSeconds` with `-seeds 1000`). Round trips are
80 to 220 ms, and every block is 4 MiB, uncompressed, on 100 Mbit/s. Each cell has the median, the 99th percentile and the maximum in
seconds, and the number above 6 s.

| Design | Three replicas | Five replicas |
|---|---|---|
| Random timeout of 1 to 2 s alone | 3.6, 7.1, 11.1; 23 | 4.2, 7.1, 8.9; 47 |
| With the crossing request dropped | 3.5, 4.6, 5.9; 0 | 4.2, 6.9, 9.0; 31 |
| And no competing after a grant (chosen) | 3.5, 4.5, 5.8; 0 | 4.2, 6.0, 8.8; 9 |
| The same at 0.75 to 1.5 s | 3.2, 4.3, 5.4; 0 | 3.8, 6.3, 7.9; 11 |

The shorter timeout gains 0.3 s and leaves less slack for a congested link. In the two slow failovers of five replicas that we traced, the
lost leader's last block reached some followers during the election, which then had to be repeated. We had suspected repeated probes, but
filtering them changed nothing. [The review](ledger-review.md#failover-of-five-replicas) later shortened that tail.

Three real processes then ran in network namespaces with 100 Mbit/s each way, round trips of 80, 150 and 220 ms between them, and full,
incompressible blocks of 4 MiB (load average 60 to 70; clients had no added delay). In 16 failovers, half by a kill and half by a cut, the
next block took 2.6 to 4.6 s and held 1.3 to 3.0 MB, and each took one term. A minute with 60 downloaders on top caused no election.

## Mistakes

- The first plan for copying a chain overwrote the local one. An interruption, followed by the loss of the source, would have lost
  published blocks. An import now takes effect only as a whole.
- A test healed a partition before the follower had noticed it, and then used a connection that had lost bytes. It now waits until
  the follower has stopped serving.
