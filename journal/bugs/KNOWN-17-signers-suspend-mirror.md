# KNOWN-17: dishonest keys, readers and a wrong clock delayed signers

**Found** in the journal, which lists several cases. Models that tested peers and the ledger ran them.

| Case | How it showed | Cause | Fix and cost | Test |
|---|---|---|---|---|
| Two dishonest keys | Behind a listed mirror of a single replica, payouts took 4 to 6 blocks. | Each key could suspend the lower classes for half of the time, so two could do so always. | All signers together have that quota too. Signers that need over half of the time share the link for the rest. | `TestSignersThatTakeTurnsDoNotSuspendListedClientsAllTheTime` |
| A clock that is set back | By reading, the signer lost its precedence for that long. | A replica refuses a credential below its key's 64 newest. | The times of a client's credentials do not go back, for up to 10 minutes. A restart forgets them. | `TestCredentialsKeepTheirOrderAfterTheClockIsSetBack` |
| A single replica's queue | 300 readers of full blocks, on 100 Mbit/s with a queue of 2 s: 25 MB were queued, and payouts took up to 15 blocks. | Without pings, only the order of the writes was controlled, and not the bytes in flight. | Large responses to unlisted clients need one of the four slots of old blocks: 2.6 MB queued, and each of 16 payouts took 1 block. Stalled readers can now delay an unlisted gateway by a second for every four of their addresses (LEDGER-26). | `TestSingleReplicaSendsLargeResponsesToFewUnlistedClientsAtOnce`, `known17_single_replica_queue.py` |
| Idle connections | Streams ended, but 36 of 36 payouts took at most 2 blocks. | | None needed | |

**Still open.** A mirror's readers can fill its queue in the same way, which `known17_single_replica_queue.py --mirror` shows. The slots do not suit a mirror:
it exists to serve many unlisted gateways, and stalled readers would starve them. It needs a measurement of its link, which has not been built.

**Failed attempt.** 11ed054 and b742dda applied the four slots to a mirror while it served a signer, and counted a block's shards as one download.
Without them, payouts took 11 to 17 blocks in 5 of 6 runs. With the first, readers of all shards still caused 16 blocks in 1 of 2 runs. With both, each payout took 1 block.
But 12 healthy unlisted gateways then fell up to 15 blocks behind in 80 s, without any fault (LEDGER-66), so both commits are reverted.

**Not tried.** A mirror that reads a signer's stream slowly uses that key's quota. It can delay that signer anyway, and the quota refills within 16 s of the signer's leaving.

**Ways to measure a mirror's link**, none of which was built. By reasoning, each lets someone slow the mirror's healthy gateways, as LEDGER-66 did.

| Signal for the replicas' window or pacer | Who could slow the mirror |
|---|---|
| Pings to its upstream | Anyone who fills the upstream's link. An upstream in the same data centre also sees no queue of the uplink. |
| The acknowledgements of its signers | One faulty signer, at any mirror that has no other |
| Those of all readers | Readers that drop packets, as in LEDGER-26 |
| None: the profile's least rate | Nobody, but every mirror would be limited to that rate. |

## Failed attempt: pacing by the round trips of all connections

A queue on the link delays every connection. So a prototype paced a mirror's unlisted clients only after every connection had shown a smoothed round trip of 400 ms or more,
for at least 2 s. One healthy node refutes that, so nobody can slow it. The rate then followed the same signal. Each row has runs of `known17_single_replica_queue.py --mirror`, up to four at once on a busy machine.

| Variant | The slowest payout of each run, in blocks | What happened |
|---|---|---|
| Only large writes give samples; at least 8 MB/s | 3, 14 | In the second run the queue stayed at 2 s, at the least rate. We suspect retransmissions. |
| All writes give samples | 15, 3, 3 | |
| The rate may fall to 0.8 MB/s | 13, 2, 13, 14 | The queue drained, but payouts waited until the readers stopped. |
| Signers are never paced, also for older blocks | 9, 7, 3, 10 | Every run returned to 1 block while the readers continued. |

The last two rows suggest a second cause: a signer that is over two blocks behind shares the readers' class, and cannot catch up among 300 of them.
The last variant ends a lasting stall, but the readers' first seconds still break G7, and it does nothing behind a proxy or beside a reader in the mirror's own network. It was discarded.
Readers must be limited before the queue forms, which needs the link's rate as a setting.

## Failed attempt: pacing at the profile's least rate

A prototype paced all of a mirror's responses at 88 Mbit/s. In 2 of 2 runs of `known17_single_replica_queue.py --mirror`, each of 16 payouts took 1 block, and about 0.1 MB was queued at the end.
So a known rate does fix the bug. As a default, it limits every mirror to 8 gateways of full blocks, and the 12 of LEDGER-66 need 120 Mbit/s (computed). It was discarded.
