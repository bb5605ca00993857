# TOOL-12: one damaged block in a mirror prevented the restore of its newest blocks

- **Found by:** a model that tested 699c950e. **Promises:** R10.
- **How it showed:** The restore ended with a checksum error of Pebble, although the archive had that block.
- **Cause:** It took every stored block from the mirror, and opened that for writing and without a handler of corruption.
- **Fix:** It opens the mirror and the backup read-only, takes each block from whichever source has it, and accepts several archives. See [restore-sources.md](../restore-sources.md).
- **Cost:** A mirror whose database cannot be opened at all must still be omitted.
- **Test:** `TestRestoreTakesEachBlockFromTheSourceThatHasItIntact`.
