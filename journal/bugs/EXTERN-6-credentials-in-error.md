# EXTERN-6: an error quoted the endpoint's password

**Found by:** A model that tested 699c950e.

**How it showed:** With a user and a password in `evmProvider`, every call failed with a message that held the whole URL.

**Cause:** `fetch` rejects such a URL, and Node.js quotes it.

**Fix:** The credentials go into an `Authorization` header. An invalid URL is refused before `fetch` sees it.

**Cost:** None.

**Test:** "the credentials in an endpoint's URL ..." in `web/client/test/evm.test.ts`, which fails without the fix.
