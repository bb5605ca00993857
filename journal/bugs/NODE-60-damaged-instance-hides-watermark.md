# NODE-60: a flipped bit in the ledger's `instance` file hid its watermark

- **Found by:** a model that read the code; another reproduced it on real processes.
- **How it showed:** A single replica refused to start. After `ledger recover` it ran under a second watermark, so a backup from before the damage matched
  the first, started by itself, and signed final block 15 again (G8). No node ran that could have objected. `ledger recover` also accepted an old backup with that damage (L11).
- **Cause:** The file names the watermark, and had no checksum.
- **Fix:** `ledger.json`, which has a checksum, holds the id. The file is read only while `ledger.json` has none.
- **Cost:** The first start copies the id of an earlier release, and so does not notice earlier damage.
- **Tests:** `TestDamagedInstanceFileHidesNoWatermark` and `TestManifestOfAnEarlierReleaseAdoptsTheInstanceFile`.
