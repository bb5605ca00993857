# CALL-711: `key phrase` offered a replaced key as a backup

**Found by:** A model, with a test that kills `key rotate` at each step.

**How it showed:** `key phrase --key KEY_FILE.replaced-…` printed the dead key's words as "the recovery phrase" of the account.

**Cause:** The command only looked for an unfinished rotation.

**Fix:** It refuses a file that has the name under which a rotation keeps that key, and names the current file.

**What remains:** `key phrase` and `key recover` contact no node, so that they work on an offline machine. They accept a copy of the old key under another name, and the old words. The first signed command then says that the key has been replaced. The page, which has a node, refuses both.
No offline fix is possible: a rotation changes neither the old words nor a copy of the file. Asking a node would put a machine that holds the words online, and was not tried.

**Test:** `TestKilledRotationLeavesAWorkingKeyAndATrueBackup`. `TestExpectedFailureRecoveryRefusesReplacedWords` shows what remains.
