# LEDGER-270: a damaged large block delays a replica's start (open)

- **Found by:** a model's recorded load with disk faults at fa4c12d. b2e4ccc has it too.
- **How it showed:** One byte of a 4 MB block was changed in a stopped replica's `chain/`. The replica logged nothing and was not ready 99 s later, when the run ended.
  A copy of its directory reported the damage after 74 s, and then began to replace its data, as it should. The other two replicas kept serving.
- **Cause:** After a checksum mismatch, Pebble flips each bit of the first 40 KiB and computes the whole value's checksum again, only to improve its error message.
  For a full block that is 327,680 checksums of 4 MB. By reading, any read of such a block takes as long.
- **Not tried:** Pebble has no option for the search. Storing a block in small values would bound it, but changes the format.
- **Test:** `TestExpectedFailureDamagedValueIsReportedWithoutASearchForTheFlippedBit` shows the search, not its duration.
