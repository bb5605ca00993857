# TCP between the replicas of `fast`: BBR's probes and the receive window

## Problem

With region A cut off, 15% of the payouts took 3 or 4 blocks (LOAD-400). On a healthy network too, the slowest 1% of the blocks reached C about one round trip late.
In the emulated regions, single blocks were published 50 to 150 ms after their neighbours, without any loss or load.

`ss -ti`, read ten times a second, showed the cause. About every 10 s, each connection between two replicas had `cwnd:4` and unsent bytes. That is BBR's PROBE_RTT state, which lasts
for 200 ms and a round trip. BBR skips it on a connection that has just been idle, so it spares most commits within 80 ms. Across 150 or 220 ms a connection is never idle:
it carries pings, or a block and then its commit notice. Without A, a commit needs all three other replicas, and so every such connection.

## Options

| Option | Verdict |
|---|---|
| CUBIC or Reno | Not run. Linux shrinks their window toward what was last used, so a block that is larger than its predecessors takes further round trips. |
| Two connections in turn, so that each is idle before its block | Not built. Raft's appends must stay in order. |
| **Restart BBR every 5 s**, by selecting Reno and then BBR again | Chosen. The restart renews the age of the shortest round trip, and keeps the congestion window. |

A restart begins BBR's quick start again. That is harmless only because a replica paces its link itself. `standard` keeps its probes: they cost a tenth of its interval, and its links have little room.

## Measurement

`kaldera bench traders --regions --profile fast --signers 4 --fault cut-region --fault-at 2s --duration 55s`, beside `kaldera bench filler --rate 1050000`, which gives blocks of about 260 kB.
Three networks of each kind ran at the same time on 16 cores. Each cell has the three runs, of 195 blocks each. A block is late if it is published 30 ms after that replica's median.

| | Published by the leader in D: median; p99, ms | By C, p99 | Late publications in B, C and D |
|---|---|---|---|
| With probes | 160, 159, 160; 209, 243, 210 | 232, 278, 209 | 10, 7, 9 |
| Without | 155, 155, 155; 170, 171, 169 | 205, 209, 206 | 0, 1, 0 |

The emulator's packets have 60,000 bytes, so four of them hold most of a block. With 1,500 bytes a probe stops a block for its whole duration; that was not measured.

**Wrong guess:** that the probes explain the payouts of 3 or more blocks in these runs. Both kinds had them, for the five blocks after the election. The first block holds
what has gathered meanwhile, which was 1.5 MB, and its shards crossed the regions on connections that had never carried a large message. [Regional shards](regional-shards.md) avoid that, but need 8 signers at a replica.

## The receive window of a new connection

In most runs, the replica in C published its first blocks seconds late, and its signers sometimes left it for D. `ss` showed the padding of a new connection ([ledger-link.md](ledger-link.md))
limited by the receive window for up to 2.9 s. Our explanation is that the initial buffer holds about one packet of 60,000 bytes, so no round trip delivers enough for the kernel to enlarge it.
In some runs the first large blocks were over a second late too, long after the padding. After an election, every connection of the new leader carries its first large block.

`SO_RCVBUF` is capped at a few hundred kilobytes by default, and turns the tuning off. But Linux also enlarges the buffer to fit `SO_RCVLOWAT`. A replica of `fast` now sets that to 4 MiB on each accepted connection, and back to 1.

| Twelve starts of each kind, four and four at a time | The slowest of C's first 23 blocks, ms |
|---|---|
| Before | 80, 83, and 1,720 to 7,625 in the other ten |
| After | 77 to 157 |

The effect on the first large blocks is not proved: in the last group of runs both kinds had some that were seconds late, on a machine that other work shared. Packets of 1,500 bytes were not tried.
