# TOOL-13: the archive could not restore for 10 minutes after a handover

- **Found by:** a model that tested 699c950e. **Promises:** R10.
- **How it showed:** The restore needed the old key, which the command had told the operator to destroy.
- **Cause:** The handover's block waited in the archiver's memory for the end of its segment.
- **Fix:** That block ends its segment. For an archiver that is down, the command and the manual keep the old key until every archive has the block. A new backup also supplies the block to a restore.
- **Cost:** One short segment for each handover. Archives of two releases can be cut differently. Nothing enforces the instruction, since no replica knows every archive or holds the operator's copies.
- **Test:** `TestSegmentEndsWithAHandover`.
