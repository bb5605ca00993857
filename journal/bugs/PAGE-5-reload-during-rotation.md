# PAGE-5: a reload left the dead key as the backup

**Found by:** A model that tested 699c950e.

**How it showed:** After a reload during a replacement, the page offered the replaced key's phrase and file, without a notice.

**Cause:** Neither the new key nor the transaction was stored before finality.

**Fix:** [The page's key rotation](../page-key-rotation.md) stores both first. A notice names the new file, and the page offers no single backup until the ledger has decided.

**Cost:** Two reads in each block while a replacement is unfinished.

**Test:** "a rotation that is reloaded ... and repeated ..." in `web/e2e/keys.test.ts`.
