# STREAM-4: A surge of first calls kept gateways overloaded (partly fixed)

**Found by:** A model that tested slow gateways before 699c950e.

**How it showed:** Up to 97% of the calls failed when thousands of traders started at once on slow gateways, and cancels took 8 s or failed.

**Cause:** Clients took busy nodes for dead ones. They abandoned probes, reads and handshakes, repeated them on new connections, and fell back to HTTP.

**Fix:** A client has one unanswered probe for each node, and stops probing once all nodes are silent. It then waits for its handshake, and its first orders share one read.
In the same case, 1 to 6% of the calls now fail instead of 69 to 92%, and no cancel does. [first-calls.md](../first-calls.md) has the runs, the cost and what remains.

**Tests:** Those of `client/busy_nodes_test.go`, `TestConcurrentFirstOrdersMakeOneReadOfASlowNode`, and "concurrent reads of busy nodes have one unanswered probe of each" in TypeScript.
Two tests of `node_silence_test.go` now wait at their end for the probes that outlast a call; their checks are unchanged.
