# TOOL-16: a backup that overlapped a handover could not start

- **Found by:** a model that tested 699c950e. **Promises:** R9.
- **How it showed:** The command succeeded, but the copy had the old chain and only the new key.
- **Cause:** It copied the keys after the download, and never compared them with the head.
- **Fix:** The copy gets the key that signed the request, with the new one as `producer-next.key`. The command fails unless the copy holds its head's key, and reads each stored block through the restore's reader.
- **Cost:** A backup reads its copy once more. It fails for a damaged attachment.
- **Test:** `TestBackupThatOverlapsAHandoverHoldsBothKeys`.
