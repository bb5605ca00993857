# KNOWN-15: one faulty signer stops signers that reach the ledger through peers

- **Found by:** the project's journal.
- **How it showed:** Payouts stopped while a signer claimed a hop count of 0 and dropped calls, or announced blocks and withheld them.
- **Cause:** Forwarded calls went only to the peer that claimed to be nearest. An announced height kept unelected peers from being sources.
- **Fix:** A forwarded call also goes to the node's own source. A peer that supplies no announced block for an interval no longer excludes unelected peers,
  until the own stream advances.
- **Cost:** Up to two copies of a call at each hop, after a failure.
- **Test:** `TestForwardedCallAlsoReachesTheSourceBesideAFailedPeerThatClaimsToBeNearer`, `TestElectedPeerThatOnlyAnnouncesDoesNotExcludeAnUnelectedSource`.

The entry's other sentences:

- **An operator whose key and endpoint are both in a missing block.** `known15_unknown_operator.py` shows it: three signers stayed at height 2 of 44,
  beside the only node with a ledger connection. That node dials them, and they refuse its key. They cannot tell it from a stranger. Even the signed block with
  the registration proves nothing, because the ledger also includes operations that the exchange rejects, and only a replay decides. So a peer link
  would have to admit strangers, which N13 forbids. See the attempt and the fix below.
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

## Fix: pushed blocks below a current head

The attempt asked what a block proves by itself. But an abandoned branch never grows. So a push now starts with a signed head, which must be dated after the recipient's start and within 30 s of its clock,
and be in no epoch below the recipient's or `epoch_min`. Headers link that head to the recipient's final block, and only the final blocks with those hashes are taken. The ledger served that chain seconds ago.
In one run of `known15_unknown_operator.py`, the signers reached height 24 of 24 and paid. The attempt's second case was not rerun on real processes; the tests below cover its parts.

| Hazard | Guard |
|---|---|
| A stranger becomes a peer (N13) | A push has its own protocol name, and reaches only the store of blocks. |
| Pushed blocks pass for a working stream, so the node stops routing through its peers | They change neither the stream's height nor the endpoint's. |
| A faulty signer refuses dials to make others upload the chain | A node pushes only while it reaches under a third of the elected keys. |
| Strangers use memory | One push at a time, for 2 minutes, and only while no endpoint answers: 32 MiB of hashes and one block. |

- **Cost:** The peer port of a node without a ledger link completes a handshake with any key. A node that is not registered yet sends one more hello for each refused dial.
  By reading, a stranger can still supply a branch that was dated in the future and abandoned, in the minute of its date and without `epoch_min`. One that has a leaked, retired producer key can supply
  a forged branch to a node that also missed the handover. That node halts once it sees the ledger. Before, both needed a registered key (NODE-82).
- **Open:** A stranger can hold the one push, and any fixed number of them. A clock that is wrong by 30 s, a gap of over 1,048,576 blocks or a recipient of 699c950e also leaves the old outage.
  It ends as soon as one of the signers reaches the ledger, which `known15_unknown_operator.py --one-link` shows.
- **Tests:** `TestPushDeliversTheFinalBlocksBelowACurrentHead`, `TestPushDeliversNoBlockThatMayBeAbandoned`, `TestPushIsAcceptedOnlyWhileNoEndpointAnswers` and
  `TestRefusedKeyPushesOnlyWhileBothSidesAgreeAndBecomesNoPeer`. `TestSilentPushIsExpectedToExcludeOthersUntilItsTimeout` is the expected failure.
