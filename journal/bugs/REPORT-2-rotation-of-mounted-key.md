# REPORT-2 and REPORT-5: a rotation lost the only valid key, or its owner

**Found by:** A model that tested 699c950e.

**How it showed:** With the key file as a bind mount, `key rotate` became final and then failed to rename, so the new key vanished with the container. Run by root, a command that replaced a file also took it from its owner.

**Cause:** Nothing tested the rename before the rotation was sent. A replacement is a new file, which belongs to its writer.

**Fix:** `PrepareSuccessor` refuses a mount point, which a hard link detects, and syncs the successor at each attempt. It replaces an empty `.next` that a kill has left. `key phrase` refuses a key with an unfinished rotation. `fileio.SaveFile` keeps the owner of every file that it replaces, and the files of a rotation get the key file's.

**Cost:** A container must mount the key's directory to rotate.

**Test:** `keyfile/rotation_test.go`, `TestMountedKeyFileGetsNoSuccessor`, `TestReplacedFileKeepsItsOwner`. Those that mount or change an owner need root.

**Rejected:** Replacing the key file by itself as a test. The lock is on its inode, so a second rotation could then have written the old key over the new one. Comparing device numbers misses a mount from the same file system.
