# KNOWN-15: one faulty signer stops signers that reach the ledger through peers

- **Found by:** the project's journal.
- **How it showed:** Payouts stopped while a signer claimed a hop count of 0 and dropped calls, or announced blocks and withheld them.
- **Cause:** Forwarded calls went only to the peer that claimed to be nearest. An announced height kept unelected peers from being sources.
- **Fix:** A forwarded call also goes to the node's own source. A peer that supplies no announced block for an interval no longer excludes unelected peers,
  until the own stream advances.
- **Cost:** Up to two copies of a call at each hop, after a failure.
- **Test:** `TestForwardedCallAlsoReachesTheSourceBesideAFailedPeerThatClaimsToBeNearer`, `TestElectedPeerThatOnlyAnnouncesDoesNotExcludeAnUnelectedSource`.

The entry's other sentences:

- **Open: an operator whose key and endpoint are both in a missing block.** `known15_unknown_operator.py` shows it: three signers stayed at height 2 of 44,
  beside the only node with a ledger connection. That node dials them, and they refuse its key. They cannot tell it from a stranger. Even the signed block with
  the registration proves nothing, because the ledger also includes operations that the exchange rejects, and only a replay decides. So a peer link
  would have to admit strangers, which N13 forbids. See the attempt below.
- **An unelected peer picks the sequence number of a post** (read, not run). It gets only a post of the node's current signatures. If it submits that, the
  signatures are on the ledger. If that takes the number of the node's next attempt, the node queries again and repeats its post. The transaction expires after 10 blocks.
- **Faulty peers use up the shared relay budget.** A tester's run paid 9 of 9 batches in 1 block. Each peer also has a reserve; see [NODE-9](NODE-9-relay-uses-signer-quota.md).

## Failed attempt: a channel for pushed blocks

A prototype kept the peer links as they are. A node whose dial was refused opened a separate TLS connection, and sent the blocks above the other's final
height. A node accepted that connection from any key while no ledger endpoint answered, and verified each block.

| Case, one run each on real processes | Without the channel | With it |
|---|---|---|
| `known15_unknown_operator.py` | Signers at height 2 of 46; no payment | Signers at height 26 of 26; paid |
| After an accepted loss of blocks, four wiped signers start without a ledger link for 20 s, beside an unregistered node that reads the abandoned branch | All four live | All four halted for `final_fork` |

The producer's signature is valid on an abandoned branch too, so no check of a pushed block can exclude the second case. It needs no registered key,
and its halt outlasts the outage, whereas the open case ends when one of those signers reaches the ledger. The prototype was discarded.

Not tried: admitting a key as its operator's one successor if a signed block holds that owner's request to register it. That would not help an operator
whose owner is new as well, and it would admit a key whose registration was rejected, which N13 does not allow.

By reading, the fixes of NODE-82 do not make the channel safe. An emptied node now discards abandoned blocks by itself, but only until it first becomes live.
A signer that was down during the loss, and returns without a ledger link, would still take them from a stranger and halt later. The prototype was not rebuilt.

`known15_unknown_operator.py --one-link` holds the best bound: as soon as one of the three signers reaches the ledger, all catch up and pay.

## Failed attempt: pushed blocks below a current head

The second attempt assumed that an abandoned branch never grows. A push started with a signed head, dated after the recipient's start and within 30 s of its clock, and in no epoch below the recipient's
or `epoch_min`. Headers linked that head to the recipient's final block. A node took one push at a time, from any key, while no ledger endpoint answered. `known15_unknown_operator.py` passed.

The assumption is false: whoever has a producer key that the recipient still accepts can sign a head with any date. An unregistered node then halted a signer with a retired key
([PUSH-700](PUSH-700-unregistered-node-halts-signer.md)), so commit 08062e7b was reverted. A stranger could also occupy the one push, and so keep the old outage.

No check of the pushed blocks closes that, because the recipient lacks the very block that retires the key. A third attempt needs evidence from keys that the recipient already trusts,
such as the owner's signature on the new key. That would not cover an operator whose owner is new as well.
