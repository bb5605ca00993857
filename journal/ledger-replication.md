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

Suppose A and B confirmed a block while C was down. Now A is down, and B and C start. If B was restored from a backup, they must
wait. If B only restarted, they should go on. No message tells the two cases apart. Treating every start as a lost disk is safe, but
then one dead replica and one restart stop the ledger. So the log records the inode change time of a marker file, which no copy
can keep. A rolled-back disk image does keep it. That replica still copies from any newer one that answers, and gives up its vote
when a heartbeat names an entry that it lacks. What remains unsafe is an image rollback while the only other holder is unreachable.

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
at the same moment, and a round trip is a fifth of that range, so votes split repeatedly. Now the replica after the last leader
campaigns at 0.8 s, and each further one 0.2 s later. The 39 failovers whose next term we recorded each took one.

## Mistakes

- The first plan for copying a chain overwrote the local one. An interruption, followed by the loss of the source, would have lost
  published blocks. An import now takes effect only as a whole.
- A test healed a partition before the follower had noticed it, and then used a connection that had lost bytes. It now waits until
  the follower has stopped serving.
