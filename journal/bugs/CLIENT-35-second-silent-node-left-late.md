# CLIENT-35: the Go client leaves a second silent node late

**Open. No fix was tried.**

**Found** by a model that tested the clients. Two nodes in a row each sent one line of a call's response and then went silent. The client left the second after up to 12.9 s. `docs/go-client.md` promises 11 s, and 1 s for each further silent node, which holds only if that node sends no line. By the code, a third such node takes up to 15.5 s.

**Cause.** `computeDeadline` in `client/node_batch.go` multiplies its margin of 1.25 to 2.5 s by `1+silenceCount`, up to 8 s, and adds it to the interval that the node announced.

**Why it stays.** The growing margin protects overloaded gateways, whose late lines look like silence. A change needs the overload benchmark, for which there was no time.

**Test.** `client35_second_silent_node.py` in `internal/dev/knownbugs/testdata/api` is expected to fail. It failed in 5 of 5 runs of about 27 s, each with 11 to 13 late failovers in 16 calls. With `--control` it passed.
