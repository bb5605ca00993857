# KNOWN-26: An overloaded gateway does not refuse at once (open)

**Found by:** The journal listed it.

**How it showed:** At three times its capacity, a gateway's slowest refusal took 2.7 to 3.6 s. With a tenth of a core and 8,000 clients that never pause, it took 26 s.

**Cause:** A refusal needs the node to read and answer the request. With more waiting connections than it can answer in a second, one of them waits longer, in whatever order it serves them.

**Fix:** None was found. In the script's place of the gateway, a Go server that only answers 503 took 20 s, and one that only reads and writes fixed bytes 26 s,
against the gateway's 29 and 30 s. These were single runs on four shared cores. Not accepting connections only moves the wait to the kernel's queue. gateway-overload.md has the attempts to make clients ask less often. A client leaves a silent node after 2 to 7 s, and an order fails within 15 s.

A second attempt answered every preflight of an overloaded gateway with an empty 503, before routing and without admitting any. The slowest refusal took 6.3 s instead of 21.5 s, so it was not kept.
A single-threaded epoll loop in C that writes fixed bytes took 0.9 s. So the bound of 1 s can be met, but leaves almost no time to parse a request. These were single runs on three shared cores.

**Cost:** None.

**The best bound** is the number of waiting requests times the cost of one refusal. The script's 8,000 on a tenth of a core leave 12.5 µs for each, of which reading and writing the socket take 11.
The clients now keep that number down: see [first-calls.md](../first-calls.md).

**Tests:** `known26_slow_refusals.py`, an expected failure. `TestRefusalWaitsForNothingAndHasBoundedWork` holds the cost of one refusal.
