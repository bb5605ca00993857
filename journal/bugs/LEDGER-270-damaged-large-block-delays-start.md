# LEDGER-270: a damaged large block delays a replica's start

- **Found by:** a model's recorded load with disk faults at fa4c12d. b2e4ccc has it too.
- **How it showed:** One byte of a 4 MB block was changed in a stopped replica's `chain/`. The replica logged nothing and was not ready 99 s later, when the run ended.
  A copy of its directory reported the damage after 74 s, and then began to replace its data, as it should. The other two replicas kept serving.
- **Cause:** After a checksum mismatch, Pebble flips each bit of the first 40 KiB and computes the whole value's checksum again, only to improve its error message.
  For a full block that is 327,680 checksums of 4 MB. By reading, any read of such a block takes as long.
- **Fix:** The ledger's databases read their tables through a file system that checks the checksum of each block of 16 KiB or more, and returns Pebble's corruption error before Pebble can search.
  A single replica with a damaged table of 3.8 MB reported it after 65 s before the fix, and in under 0.1 s after it (one run each).
- **Rejected:** Pebble has no option for the search. Storing a block in small values would bound it, but changes the format.
- **Cost:** A second CRC-32C of each large block that is read from disk; not measured. The check relies on Pebble reading a local table one block at a time, which 2.1.7 does; check that when upgrading it.
  A damaged record of a log is still searched, over at most 32 KiB, which takes seconds.
- **Test:** `TestDamagedLargeValueIsReportedWithoutASearchForTheFlippedBit`.
