# REPORT-5: a command that root ran took a file from its owner

**Found by:** A model that tested 699c950e.

**How it showed:** After root had replaced a file, for example by `key rotate`, it belonged to root.

**Cause:** A replacement is a new file, which belongs to its writer.

**Fix and tests:** Those of [REPORT-2](REPORT-2-rotation-of-mounted-key.md).
