# LEDGER-26: unread streams kept blocks from a single replica's unlisted mirror

**Found** by a model that tested the ledger's fixes. One address opened 8 streams a second and read none. The signers behind the mirror were 12 blocks behind after 45 s.

**Cause.** The fix of KNOWN-17 put large responses into four slots, which were granted in the order of arrival.

**Fix.** Client addresses share the slots by the time for which they hold one, and one that has used less than its share goes first.
Equal turns were not enough: with stalled readers at 80 addresses, a mirror was 13 blocks behind after 45 s, and the lag kept growing.

**Open.** Addresses that first read a block have the same credit as the mirror, and so has any address before the mirror's first large block. A burst of 80 delayed
it by 5 blocks, after which it caught up. Without a credential, no order can tell them apart. The fix of KNOWN-17 stays, because
the older bug delayed every signer whatever the operator did, and this one ends with the documented `--listed-client`.

**Failed attempt.** A build released a slot as soon as `TCP_INFO` showed a closed receive window. The script's mirror was then 0 blocks behind, instead of 5.
With readers that drop the packets instead, it was 5 behind again (one run each). Those look like the full queue for which the slots exist.
By reading, a proxy closes its window whenever its own link is full, so the change would also undo KNOWN-17's fix behind nginx.

**Tests.** `TestClientsTakeTurnsAtTheSlots` and `TestFastReaderPrecedesStalledReadersAtManyAddresses`. `ledger26_reader_bursts_delay_mirror.py` is an expected failure.
