# Resuming the ledger on evidence

## Problem

After a power loss, every disk may be a backup. Release 5461ec3 elected a leader anyway, withheld its chain, and let nodes object for 10 to 60 s. A timer then
decided. Operators' decisions to abandon blocks were records with timestamps, which replicas copied to each other. Nine open bugs came from those two guesses:
KNOWN-4 and 21, LEDGER-83, 91, 92, 130, 230 and 232, and HEADS-1. The code was outside the simulated package, so its tests needed the real clock.

[The manual](../docs/ledger-replicas.md#resuming) describes the rule that replaced it. This entry has the reasons.

## Decisions

| Question | Chosen | Rejected, by reasoning unless it has a number |
|---|---|---|
| When do the nodes answer? | Before Raft starts. Without a leader nothing is served, so no code withholds a chain. | After an election. That reuses the forwarding to the leader, but the leader has then committed in a higher term, and a late replica with more blocks can only exit. |
| Who may propose? | Every replica must answer, or a majority must be recovered. | Any majority. One old disk and one lagging replica would then lose a block that the watermark saves (G8). |
| Where is the epoch stored? | In the Raft term: 18 bits of epoch, 22 random bits, 24 bits of elections. Raft's order of logs then follows epochs, and the leader derives `branch` from its term. | A new kind of log entry, which a replica of 5461ec3 cannot apply. Terms from the clock, which caused LEDGER-83. |
| How is a group isolated? | A Node drops messages whose term has other upper bits. After 6 s without a leader it asks the others, and leaves a group that has no majority. | Comparing logs at each start, which took two special checks and still missed equal terms. |
| How do the others enter the group? | The proposer publishes the nonces that its members had when the proposal opened. A replica draws a nonce whenever it becomes unconfirmed. | A flag on the proposer, which would stay valid for a replica that has voted in the old group since. |
| How does an operator force a resume? | `ledger recover` on the stopped replica, kept in the watermark and bound to one log. It ends with the next confirmation or reboot. | An admin request to the running proposer. Every documented procedure would change, and `--admin` is off in production. |
| Which account reports? | The priority account with an authority that sent last, or `--witness`. | The first one, which is dead after a relaunch (LEDGER-232). The one that changed last, which any deposit selects. |
| How are epochs numbered? | By a counter above every known one. | By the clock. Forced epochs would be unique, but `branch` would exceed 2^53 in JavaScript, and a wrong clock would decide again. |

Three things that the first design deleted had to stay, because G8 must not become weaker.

- **Incarnations.** Without them, one replica that returns to its former machine elects a lagging one (KNOWN-5). They now count only within a group, which ends the rest of LEDGER-83.
- **The wait on a stale head.** If all replicas return to former machines, every watermark confirms an old disk (LEDGER-16). That is now a proposal without a threshold.
  An objection revokes the proposer's watermark, so the ordinary rule takes over.
- **An operator for a single replica without signers.** Trusting its disk would bring back LEDGER-5.

A leader no longer exits when it is shown lost blocks. By then it has replaced them, and the headers that 5461ec3 abandoned are public and in the same epoch, so anybody could stop it (PEERS-6).

## The simulation

It now has forks, splits, five signers, replayed reports, and restores of any number of disks. It also runs the incarnations, which it had left out.
800 seeds of 30 faults with restored majorities, and 1,300 seeds of the older faults, lost no protected block and always resumed.

| Planted bug | Found by | Violation |
|---|---|---|
| Reports have no nonce | Seed 0 | A final block of the signers is replaced. |
| A timeout replaces the threshold | Seed 0 | The same |
| Objections are ignored | Seed 280, and a scripted test | A reachable signer's final block is replaced. |
| A replica stays in its old group | Seed 3 | No progress |

The 13 earlier planted bugs are still found. Fixed election turns now need seed 1125 instead of 177, probably because leaving Raft after 6 s breaks most of their livelocks.

Wrong guesses:

- An objection was first kept only by the proposer. A scripted restart of that replica lost it, which was LEDGER-130 again. Every waiting replica now copies it.
- A recovery from a backup of block 0 looked like a first start, and kept epoch 0. Only the watermark of `ledger init` does that now.
- Seed 421 of the older simulation required progress from any majority with watermarks. One of those replicas was in a group that had never had a majority. That check now counts one group.

## Cost

`known4_reboot_delay.py` kills three replicas, clears their watermarks and starts them, beside four signers at an interval of 500 ms. It measures the time until a node
has a new final block. Each of three lanes ran 5461ec3 and then this code, on four shared cores.

| Case | 5461ec3 | Now |
|---|---|---|
| Every signer runs | 13.0, 13.3, 13.4 s | 13.9, 14.0, 14.2 s |
| One of four is dead | 62.9, 63.2, 63.3 s | 63.9, 64.1, 64.1 s |
| A single replica, every signer (one run) | An operator | 12.7 s |

The difference is under a second. The 10 s for objections are most of the time, and they are what lets a mirror or a gateway object. The path of a block has no new step.

On real processes, three replicas of 5461ec3 were replaced one at a time, with and without their watermarks. Each step had new blocks within 3 s, and a power loss with
none, one, two or three upgraded replicas ended after 12 to 13 s. Replica directories of 4d932fe and c6e7c95 opened with the same hash of block 2.

The two main commits added 1,613 lines of source and deleted 1,484. They added 1,377 lines of tests and deleted 1,922. The estimate had been 650 added and 1,859 deleted,
without the three things above and with no `ledger recover`. On four cores, the tests of `service` take 64 s, of `replication` 24 s and of `consensus` 11 s.

## What remains

- **KNOWN-4.** A final block is lost if no replica, no reachable node or mirror, and too few signers have it. Every input of the decision is then the same as if the
  block had never existed, and in that case the ledger must resume (L10). So no rule can tell the two apart.
- **KNOWN-21.** With one of three replicas down and another rebooted, the two look the same as an old disk beside a lagging replica. The signers may lack the last blocks too.
- Two forced resumes that see no trace of each other can share an epoch, or the later one can have the lower epoch. Their groups still exchange nothing. But the abandoned headers can
  block the next proposal until an operator abandons them again, and an abandoned directory can count as the newest until it is emptied.
- A running replica whose ledger was moved while it was cut off makes no proposal. Only a start does.

## Independent test

A model that wrote none of this ran launched networks of three replicas, a mirror and four signers, at 500 ms, once for each case. Each ended with a withdrawal and an audit.

| Case | Result |
|---|---|
| The proposer is killed, or paused for 12 s | Resumes |
| Four power losses while half of the blocks start a split | Each resumes in 13 s. |
| Saved orphans and old headers are posted to the proposal | None objects. |
| Three signers have only peer links, also after a restart of all nodes | Resumes in 12 s |
| Two of those signers are also emptied, and no peer has the old blocks | They abstain, and the ledger names `--without-nodes`. |
| A backup of a directory that was forced | The nodes' objection blocks it. A second force begins epoch 2. |
| A restored directory beside old backups | Blocked, and nothing is lost. But the proposer advised to restore again or to abandon the blocks. It now names the replica that has them. |

Ordering such directories by their blocks was rejected by reading: the backups' Raft indexes, terms and watermarks each refuse the older position.

The check that seed 421 had narrowed was weaker than the original. It skipped a majority of an older group, and called the operator whenever the newest group had none.
Now replicas of several groups must first merge without an operator, and the original checks follow. Seeds 421 to 1320 pass.
What that seed showed remains: a replica of an older group counts toward no majority until a leader has admitted it, which takes up to 6 s plus a copy.

A node saves its headers once a second. So after a crash it can report one second less than it had, which exceeds the two blocks of finality at intervals below 500 ms. That was not run.
