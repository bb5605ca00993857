# LEADS-11: one lying source makes a node decode a huge snapshot

- **Found by:** a model that followed the leads of other testers.
- **How it showed:** A restarted signer with three honest peers passed 4 GiB.
- **Cause:** An oversized offer was tried whenever the honest snapshots were too old to be useful.
- **Fix:** It is tried only after every plausible offer has been tried and has failed. That does not protect a node whose only source lies; only bounds in the
  decoder can.
- **Cost:** A node replays blocks if the only useful snapshot is over 64 MiB larger than an older one on offer.
- **Test:** `TestOversizedOfferIsNotFetchedBesideAnOlderPlausibleOne`.
