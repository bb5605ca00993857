# KNOWN-17: two dishonest keys delay the signers behind a mirror

- **Found by:** the project's journal.
- **How it showed:** Behind a listed mirror of a single replica, payouts took 4 to 6 blocks.
- **Cause:** Each key could suspend the lower classes for half of the time, so two could do so always.
- **Fix:** All signers together now have that quota too. The entry's other sentences, on a slow mirror, a clock that is set back and the link's queue, were not
  tried.
- **Cost:** On a single replica or a mirror whose signers need over half of the time, they share the link for the rest.
- **Test:** `TestSignersThatTakeTurnsDoNotSuspendListedClientsAllTheTime`.
