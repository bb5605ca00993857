# TOOL-480: `ledger backup` was refused until a handover was final

- **Found by:** the [seeded test of the procedures](../seeded-procedures.md), in its first 16 seeds.
- **How it showed:** 403, "a backup needs a signature of the producer key", from the handover's block until the replica had retired the key. That is two blocks, or any time if the ledger stalls.
- **Cause:** The replica accepts the head's key, and the command signed with `producer.key`.
- **Fix:** After a 403, it signs with `producer-next.key`.
- **Failed attempt:** The first version also passed that key to `completeKeys`, which swapped the backup's two files. A start from it could then not make a proposal. Five of about 700 seeds showed that.
- **Test:** `TestBackupSucceedsWhileAHandoverIsNotFinal`.
