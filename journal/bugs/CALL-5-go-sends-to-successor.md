# CALL-5: a running Go client sent to a relaunched exchange

**Found by:** A model that tested 699c950e.

**How it showed:** An unanswered order of the old network rested on its successor, at the same URLs (C12).

**Cause:** A greeting with another genesis counted as a proxy's refusal, and selected HTTP, which checked no identity.

**Fix:** Such a greeting fails the attempt unsent, and the calls end as unconfirmed once every node that answers has ended. From then on, no node of that network gets HTTP requests before its status shows the right genesis. Each HTTP submission names its genesis in `Kaldera-Genesis-Hash`, and a node refuses another with `other_exchange`.

**Cost:** 86 bytes in each HTTP submission. A node of 0.5.0 ignores the header, so a client that has never had a stream relies on its preflight there.

**Test:** `TestNodeOfAnotherExchangeGetsNoTransaction`, `TestSubmissionForAnotherExchangeIsRefused`.

**Failed attempt:** A mark on the node that had greeted. The test showed that the third node, which had not greeted yet, still got the order over HTTP.
