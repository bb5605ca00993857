# PACE-700: With only old gateways, a Go call in a pruned block still waits (open)

**Found by:** A model that tested the fix of [PEAK-701](PEAK-701-no-op-in-a-pruned-slot.md). That fix did not cause it.

**How it showed:** A proxy passed ten calls on, reported them as refused, and held back their no-ops until the ledger had pruned. Over HTTP and with a gateway from before that fix, none had returned a minute later,
although 100 later calls of the lane were final. That repeated in all three runs, one of them with 699c950e. The calls ended as executed with a current gateway, and once the client had a stream.

**Cause:** An old gateway only drops such a no-op. The client infers the missing history from that and a later final number, but only a stream reports stage `unknown` as `CodeDropped`.
`requestLink` sees a response that has ended early. TypeScript's `RequestLink` reads the same, but its call ends as unconfirmed after 30 s.

**Not tried:** Report each transaction whose last line has stage `unknown` as dropped, in both clients. Failing the whole request with that code would be wrong, because its other transactions were not dropped.
It would also change how every gap is retried over HTTP, and would not help a lane without a later call. Upgrading the gateways ends both cases.

**Test:** `TestExpectedFailureHTTPLinkReportsADroppedTransaction`.
