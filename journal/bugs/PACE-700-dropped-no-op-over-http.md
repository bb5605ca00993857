# PACE-700: With only old gateways, a Go call in a pruned block still waits (partly fixed)

**Found by:** A model that tested the fix of [PEAK-701](PEAK-701-no-op-in-a-pruned-slot.md). That fix did not cause it.

**How it showed:** A proxy passed ten calls on, reported them as refused, and held back their no-ops until the ledger had pruned. Over HTTP and with a gateway from before that fix, none had returned a minute later,
although 100 later calls of the lane were final. That repeated in all three runs, one of them with 699c950e. The calls ended as executed with a current gateway, and once the client had a stream.

**Cause:** An old gateway only drops such a no-op. The client infers the missing history from that and a later final number, but only a stream reported stage `unknown` as `CodeDropped`.
`requestLink` saw a response that has ended early. TypeScript's `RequestLink` reads the same, but its call ends as unconfirmed after 30 s.

**Fix:** If a response ends normally, and the last stage of each of its transactions is `final`, `refused` or `unknown`, Go reports those that it still follows as dropped. Any other end is a lost response, as before.

In the tester's script, the ten calls with later ones now end as executed. Its two cases without a later call still wait, so it still fails.

**Cost:** As on a stream, the drop of a lane's first transaction causes a read of the account.

**What remains:** A lane without a later final call has no evidence, because a node also drops a transaction behind a gap. Upgrading the gateways ends that case. TypeScript is unchanged.

**Tests:** `TestHTTPLinkReportsADroppedTransactionUnlessItsResponseEndsEarly`. `TestExpectedFailureDroppedNoOpWithoutALaterFinalNumberLacksHistory` holds the remainder.
