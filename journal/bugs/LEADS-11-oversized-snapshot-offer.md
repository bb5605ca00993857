# LEADS-11: one lying source makes a node decode a huge snapshot

- **Found by:** a model that followed the leads of other testers.
- **How it showed:** A restarted signer with three honest peers passed 4 GiB.
- **Cause:** An oversized offer was tried whenever the honest snapshots were too old to be useful. And the decoder bounded its counts only by the input's
  length, although a record grows up to tenfold.
- **Fix:** It is tried only after every plausible offer has been tried and has failed. That does not protect a node whose only source lies, or that has drawn a
  majority of faulty signers. So the decoder also refuses more accounts, order slots or payouts than the genesis allows, plus 1,048,576. A chain that began
  under rules version 1 had no such ceilings, so only the first check protects it.
- **Cost:** A node replays blocks if the only useful snapshot is over 64 MiB larger than an older one on offer.
- **Test:** `TestOversizedOfferIsNotFetchedBesideAnOlderPlausibleOne`, `TestRestoreRefusesCountsFarAboveTheCeilingsOfTheGenesis`.

The tester's script for the signer waits until the node rejects the false snapshot, which it now never fetches, so it ends with a set-up error.
A variant instead waited until the node signed, and 40 s more. With c6e7c95 the node fetched the 500 MiB and reached 4,102 MiB. With 2fe7246 it read the
false offer twice, fetched nothing, and peaked at 47 MiB.
After the fix of NODE-82, the same variant peaked at 57 MiB. A gateway with only the false source rejected its snapshot at 603 MiB.
