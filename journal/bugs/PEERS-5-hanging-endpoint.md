# PEERS-5: a node whose endpoint hangs is refused when it dials

- **Found by:** a model that tested ways to stop payouts.
- **How it showed:** It had 1 or 2 of 5 peers after 90 s.
- **Cause:** A peer refused it during its own handshake, which hung for 10 s and then began again.
- **Fix:** A handshake excludes the opposite dial only for its first second.
- **Cost:** Slow crossing dials cost one more handshake.
- **Test:** `TestPeerWhoseEndpointHangsIsAcceptedWhenItDials`.
