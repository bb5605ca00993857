# Restarting a ledger replica

## Problem

A and B confirm a block while C is down. Then A is down, and B and C start. If B was restored from a backup they must wait, and
if B only restarted they should go on. We told the cases apart by the inode change time of a marker file. `rsync -a` does not
rewrite an unchanged file, so it kept the marker: a final payment vanished and every node halted. A truncated log did the same.
The wrong guess was that some property of the directory can show its age.

## Options

| Option | Judgement |
|---|---|
| A better fingerprint | A disk image restores every property of a file. |
| Treat every start as a lost disk | Safe, but one dead replica and one process restart stop the ledger, and a single replica never starts. |
| The same, plus a watermark in memory-backed storage | Chosen. It is current or absent, so only a reboot costs availability. |

Details that were decided by reasoning, each with a test:

- The watermark is named after the ledger and the replica's index. Named after the directory's path or an id in the directory, it
  would match again when a replica returns to a directory that it had left.
- The log must contain the watermark's entry. Comparing (term, index) is not enough, because a leader may replace a tail by entries of a lower term.
- The watermark also has the last published entry. So two restored backups and a lagging replica refuse to go on, unless they were also rebooted.
- A barrier needs no clock. We used to wait out any candidacy that might hold a forgotten vote, but that candidate lacks the barrier
  entry, so the majority that has it refuses the candidate.
- Adoption queries everyone twice. A leader sends entries before its own sync, so with one round it could commit with a forgotten
  acknowledgement and step down between two answers.
- Recovery only writes the watermark and raises the term. A flag that let others join a recovered replica without everyone's answer would
  have stayed valid while that replica was cut off.

## The simulation

Running the goroutines under `testing/synctest` would have needed no refactoring, but their order is not reproducible. The decisions
moved to a package without a clock instead. Joining stays sequential code, which the simulation runs as a coroutine. The log is the
real one, on Pebble's crashable file system. The state machine, the connections and the goroutines are not simulated.

10,000 seeds of 36 faults each replaced no block and always resumed, in 18 processor minutes. Planted bugs were found early:

| Planted bug | First seed | Violation |
|---|---|---|
| An old disk is trusted | 21 | A published block is replaced. |
| Fixed election turns | 177 | No leader for 60 s |
| The unapplied tail is not adopted | 42 | A published block is replaced. |
| The log is not synced | 77 | A published block is replaced. |
| The vote is not stored | 48 | The directory lacks its watermark's vote. |

## What remains

- If a majority is rolled back and also rebooted, only the nodes know. With all three replicas rolled back from block 47 to 17 at an
  interval of 500 ms, the nodes' headers stopped two leaders at block 23. No node halted, but six blocks had been signed twice.
- A replica that moves to another machine and back, without a reboot, meets its outdated watermark. A leader's heartbeat reveals that, but an election does not.

## Stale reads and wrong clocks

A paused leader answered from its old state. A lease trusts a clock that a suspended virtual machine stops, so queries use Raft's
ReadIndex. Blocks and submissions would pay that round trip on the settlement path, so they accept a confirmation of the last second.

One block dated a year ahead fixes the time of all later ones. Letting timestamps decrease would break every index by time. Bounding the
step for each block gives wrong dates after any outage. So the ledger prevents the block: it uses the median of the replicas' clocks, and
believes a forward jump only after 5 minutes. A single replica that starts with a wrong clock is not protected.
