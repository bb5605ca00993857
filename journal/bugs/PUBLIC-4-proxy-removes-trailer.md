# PUBLIC-4: a proxy hides an election from a stream's client

- **Found by:** a model that tested the public deployment.
- **How it showed:** Behind nginx, a mirror left a healthy replica for the lost leader, and needed 6.4 s for the next block.
- **Cause:** The election was reported only in an HTTP trailer, which nginx removes.
- **Fix:** A client that asks for it also gets a last frame. Older clients and servers keep using the trailer.
- **Cost:** One more query parameter.
- **Test:** `TestElectionIsReportedThroughAProxyThatRemovesTrailers`.
