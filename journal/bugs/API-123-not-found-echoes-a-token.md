# API-123: A 404 echoed the token in a node's URL

**Found by:** A model that tested the audit.

**How it showed:** With a `--node` URL whose path reached the node, the audit printed that path in the node's error (A17).

**Cause:** The error for an unknown route named the path, and every client prints a node's error.

**Fix:** The error names only the method.

**Cost:** A node of c6e7c95 or earlier still echoes the path.

**Test:** `TestUnknownRouteDoesNotEchoItsPath` fails without the fix.
