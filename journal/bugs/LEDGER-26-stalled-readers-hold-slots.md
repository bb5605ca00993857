# LEDGER-26: unread streams kept blocks from a single replica's unlisted mirror

**Found** by a model that tested the ledger's fixes. One address opened 8 streams a second and read none. The signers behind the mirror were 12 blocks behind after 45 s.

**Cause.** The fix of KNOWN-17 put large responses into four slots, which were granted in the order of arrival.

**Fix.** Client addresses take turns.

**Cost.** By calculation, stalled readers at over 12 addresses still give an unlisted client less than one large block in 3 s. The fix of KNOWN-17 stays, because
the older bug delayed every signer whatever the operator did, and this one ends with the documented `--listed-client`.

**Tests.** `TestClientsTakeTurnsAtTheSlots`.
