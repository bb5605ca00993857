# Leaving a paused node

## Problem

A node stopped by SIGSTOP accepts connections and never answers. A request waited for its 8 s timeout, and a TypeScript
stream for its 60 s idle timeout. A block takes 3 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A 1 s timeout | A node rightly holds a `min_height` request for 5 s, and a genesis or a statement takes longer. On a slow link every node would fail. |
| Hedged requests | They double the dearest downloads, and do nothing for submissions or streams. |
| WebSocket pings | A browser cannot send them. |
| Probe, and leave only for a node that answers the same probe | Chosen |

After 400 ms without a response, and every second on a stream, the client requests `/v1/status` with a 500 ms timeout. If that
fails or shows a stale node, it probes up to 8 others at once and moves to the first live one. If none is, the long timeout
still applies, so a slow link loses nothing. A client with one URL never probes; one with several adds a request a second for
each stream connection.

## Results

Four node processes on a shared machine, node 0 paused, three runs each; the CLI runs alternated.

| Case | 979d1d4 | ae1a594 |
|---|---|---|
| `kaldera limit`, ms | 8,039, 8,045, 8,053 | 937, 951, 945 |
| TypeScript read, ms | Not measured | 923, 915, 932 |
| TypeScript stream, next event, ms | Over 9,000 (one run) | 1,049, 1,019, 1,006 |

The stream's figure depends on the phase of its probe; by its constants the worst case is about 1.6 s.
