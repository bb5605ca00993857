# WEB-124: TypeScript and the page never got their turn at a busy node's statement replay

**Found by:** A model that tried [API-21](API-21-statement-queue-never-drains.md) in TypeScript.

**How it showed:** Against a fake node, `fetchStatement` threw at the first 503.

**Cause:** A node reserves its next replay only for a client that has retried, and only Go's did.

**Fix:** A declined request is repeated for `submitTimeoutMs`.

**Cost:** A statement that every node declines fails after 30 s instead of at once.

**Test:** "fetchStatement repeats a request that a busy node declines" in `failover.test.ts` fails without the fix.
