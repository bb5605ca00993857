# LEDGER-26: unread streams kept blocks from a single replica's unlisted mirror

**Found** by a model that tested the ledger's fixes. One address opened 8 streams a second and read none. The signers behind the mirror were 12 blocks behind after 45 s.

**Cause.** The fix of KNOWN-17 put large responses into four slots, which were granted in the order of arrival.

**Fix.** Client addresses share the slots by the time for which they hold one, and one that has used less than its share goes first.
Equal turns were not enough: with stalled readers at 80 addresses, a mirror was 13 blocks behind after 45 s, and the lag kept growing.

**Second fix.** Addresses that first read a block have the same credit as the mirror, and a burst of 80 delayed it by 5 blocks. No order can tell them apart, so a stalled reader
had to become cheap. The downloads that wait for a slot now also send chunks in turn, one connection for each address, at half of the least rate of the link. That rate
alone forms no queue, and needs no signal that a reader could forge. A stalled reader costs the bytes that its socket accepts, and not a second of a slot.

| One run each | Before | After |
|---|---|---|
| The mirror's lag after a burst of 80 addresses | 5 blocks | 0 |
| With `--continuous` | | 0 |
| Payouts in `known17_single_replica_queue.py` | 1 block each, with 2.6 MB queued (an earlier run) | 1 block each, with 4.5 MB queued |

**Open.** The delay still grows with the number of addresses: 900 caused a lag of 12 blocks (`--many`). The fix of KNOWN-17 stays, because
the older bug delayed every signer whatever the operator did, and this one ends with the documented `--listed-client`.

**Failed attempt.** A build released a slot as soon as `TCP_INFO` showed a closed receive window. The script's mirror was then 0 blocks behind, instead of 5.
With readers that drop the packets instead, it was 5 behind again (one run each). Those look like the full queue for which the slots exist.
By reading, a proxy closes its window whenever its own link is full, so the change would also undo KNOWN-17's fix behind nginx.

**Tests.** `TestClientsTakeTurnsAtTheSlots`, `TestFastReaderPrecedesStalledReadersAtManyAddresses` and `egress/paced_queue_test.go`. `ledger26_reader_bursts_delay_mirror.py --many` is an expected failure.

**Failed attempt: seniority.** Among the clients with credit, a prototype served first the address that the replica had seen first. With `--many`, the mirror was then 0 blocks behind.
When the 900 addresses read their block before the mirror started, it was 12 behind again (one run each). A restart of the replica also erases the order, so the prototype was discarded.
