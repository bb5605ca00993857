# PAGE-4: a repeated key replacement showed a dead phrase

**Found by:** A model that tested 699c950e.

**How it showed:** After a reload or Escape, a second attempt showed a new phrase that "controls your funds", although the first attempt had succeeded. A user who kept only that phrase lost the account.

**Cause:** Each opening of the dialog generated a key, before any check and without a record of the first.

**Fix:** [The page's key rotation](../page-key-rotation.md) stores one successor, which every attempt uses. The dialog shows a new key only after it has checked that the stored key can install it, and says when that key starts to control the funds.

**Cost:** The dialog asks for the passphrase first.

**Test:** "a rotation that is reloaded ... and repeated ..." and "of two tabs that replace a key ..." in `web/e2e/keys.test.ts`.
