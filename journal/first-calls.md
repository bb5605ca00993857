# A surge of first calls

## Problem

Thousands of traders that started at once could keep gateways overloaded for as long as the load lasted, although the same gateways carried it once the traders had connected. The benchmark hid that, because it connected them first.
It now leaves a tenth of the clients cold, and reports their first calls apart.

`kaldera bench traders --profile fast --signers 3 --gateway-count 3 --traders 3000 --rate 1500 --cold-percent 100 --duration 21s --timeout 20s`

Signals held each gateway to 0.2 cores. With connected traders no call failed, and with cold ones 83% did. Further runs collapsed or not at random, because the first touch of memory is slow on the virtual machine.
So the runs below disable huge pages, set `GOGC=100`, and stop the gateways for the first 5 s.

Counting the clients' requests by route showed the loops. In one run, 3,000 traders made 52,000 probes, of which they abandoned 44,000, and 21,000 preflights, 13,000 handshakes and 13,000 HTTP submissions.
An abandoned request costs the gateway as much as an answered one, and closes its connection.

## Options

Each adds to the row before. There were 32,740 calls, and the builds ran in turn.

| Build | Failed calls | Failed cancels | Requests for a call | Cancel p99, s |
|---|---|---|---|---|
| Before | 30,179; 28,781; 22,565 | Over 170; over 252; 1 | 3.3; 3.2; 1.8 | 19.9; 19.4; 14.0 |
| One unanswered probe for each node. A handshake's timeout selects HTTP only if the node answers a probe quickly. | 30,963 | Over 42 | 3.7 | 18.0 |
| After all nodes were silent at once, no probes for 30 s, and 15 s for a handshake | 13,488; 10,853 | 0; 0 | 2.5; 1.8 | 6.7; 6.0 |
| A trader's concurrent first orders share one read and one handshake | 1,950; 193; 743 | 0; 0; 0 | 0.87; 0.87; 0.85 | 3.5; 1.8; 1.7 |

We first took the second row for the fix, after one lucky run. Its probes were answered more often, so clients left their nodes more often, and abandoned 25,000 preflights.
The last change had been tried alone and reverted (slow-gateways.md). It gains only once the other loops are gone.

## What remains

- For 30 s after all nodes were silent, a read leaves a node that then freezes only after 3.7 s, or at its timeout of 8 s if no answer has been quick since. Streams leave it as before.
- Probes are still over half of the requests: each client finds once that all nodes are silent.
- The TypeScript client has only the shared probe. A browser does not say why a handshake has failed, and no load generator uses that client.
- Some first orders are still refused as overloaded, unsigned.
