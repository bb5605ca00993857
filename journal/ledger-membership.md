# Changing the replicas while blocks continue

## Problem

The replicas were a flag, and every rule of a restart counted by it. A replacement at a new address stopped blocks for about 18 s, and growing from three to five stopped all replicas.
Raft's own change of membership is the small part. The hard part is that a restored disk also restores an old membership, and with it an old idea of "all replicas" and "a majority".

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where is the membership stored? | In `chain/`, in one write with the applied position. So a copy of the chain carries it. | In `raft/`. A crash between a copy and that second write would leave a confirmed replica two changes behind. |
| How does it change? | One replica at a time, with the library's learners. A move adds, promotes and removes. | Joint consensus, which makes every count of the restart rule a pair. A new Raft group for each change, which costs an election each time. |
| By which membership does a resume count? | By those of the newest log that answers: its last one, and the one before unless somebody knows that the last is committed. | By that of the first start, which is a planted bug now. |
| Who drives a move? | The command. Each request takes one step from the stored membership, so any leader can take the next. | A goal in the log, which needs a way to cancel it. |
| How do nodes find new replicas? | A list that the producer signs, as substitutes within each configured endpoint. | A growing list of endpoints, which every index in the failover code assumes to be fixed. Redirects, which end with the old machine. |
| Is an index used again? | Only after 32 have been used in turn, and a status must match the address too. | At once. A removed replica that has not noticed would answer for the new one. |

Four things in the existing code assumed a constant membership.

- **The commit index is not stored.** The library relies on it to keep a candidate at most one change behind. A start now derives it from the last change but one.
- **Followers infer commits in `fast`.** They count only voters, and infer nothing while a change is unapplied.
- **Incarnations** were known to a majority that two changes can replace. The leader now collects and distributes them before each change, and requires so many
  answers that every later majority has a witness besides the replica in question.
- **A replica that missed a change** ignores a leader that it does not know, and may need the vote of one that has left. After 6 s without a leader it copies from any replica with a newer membership.
  Queries carry the membership, so an old disk finds the ledger after all others have moved.

## The simulation

It now adds, moves and removes replicas among the earlier faults, and abandons some changes halfway. Removed replicas keep running, and get old disks too.
Seeds 0 to 669 with one old disk at a time, and seeds 0 to 128 with restored majorities, replaced no protected block and always resumed.

| Planted bug | Found by |
|---|---|
| A follower counts the acknowledgements of learners | Seed 331 |
| A resume counts by the first membership | A scripted test |
| A restarted replica campaigns two changes behind | A scripted test |
| A change passes on no incarnation | A scripted test |

Wrong guesses:

- Seed 72 never resumed. One replica had the newest log with the last change unapplied, so the resume also waited for a replica that had been removed and switched off.
- A new replica believed the first contact that answered. That was a removed replica, whose list never changes, so the third move of a test waited for ever.
- One scripted test passed with its planted bug, because a join had passed the incarnation on, and was rewritten. Counting by the replica's own membership
  was no bug that a test found, presumably because a proposer has adopted the newest log first.
- A plant in which Raft ignores promotions stalled at seed 228 without replacing a block, and was dropped.

## Cost

Three replicas grew to five, and all five moved, on loopback in `fast`, beside four signers, two gateways and a mirror, at about 500 calls a second. Every other process kept its first URLs.

| Run | Failed calls | One change | Longest time between two blocks at a node or the mirror |
|---|---|---|---|
| Ten shared cores | 0 of 7,892 | 0.8 to 2.2 s | 0.38 s |
| Ten shared cores | 0 of 9,781 | 0.5 to 1.5 s | 0.35 s |
| Three shared cores, then a [handover of the key](producer-handover.md) | 0 of 8,987 | 0.8 to 2.1 s | 0.41 s; 0.93 s after the handover |
| Three cores, shared with builds and a test | 0 of 10,812 | 3 to 45 s | 13 s, with pings timing out and repeated elections |

## What remains

If removed replicas that were a majority are all restored from backups, they can resume beside the real ledger. The signers must lack every block since those backups, as in KNOWN-4.
A single replica has no port for peers, so it still grows offline.

## Independent test

A model killed the leader at each of two moves, restarted the removed replicas, and later moved all three replicas of a restored ledger. No call failed, and the audit found no violation.
It also replaced three replicas of 5461ec3 one at a time, and killed the leader three times while the releases were mixed. An addition was refused until the last one was upgraded. `scripts/check-upgrade` passed with four nodes.
