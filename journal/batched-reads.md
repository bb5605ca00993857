# Reading the trader streams in passes

**Problem.** At 2,500 calls a second a call cost a gateway twice as much as at 15,000. In `perf`, 26% of the time was Go's scheduler and its monitor thread, because each message woke a thread.
Each message also took two reads, of which the second only found the socket empty.

## Design

The verification already collects requests for 10 ms. `internal/util/batchpoll` takes a stream's socket out of Go's poller after the handshake, and wakes all readers with input once in that interval.
It is a `net.Conn` under the same WebSocket library, so the second implementation that [we had feared](slow-gateways.md#the-cost-of-a-call) is not needed. Other systems than Linux keep Go's poller.
A short read counts as an empty socket, and the system calls bypass the scheduler. These three parts were not timed apart.

## Measurements

`go run ./internal/dev/bench/streamload -rate RATE`, in microseconds for a call. The load average was 35 to 250 on 32 cores, so only runs at the same time or in turn compare.

| Rate | Runs | bd576128 | Passes | Target |
|---|---|---|---|---|
| 2,500 | At the same time | 187, 208, 182, 170, 161 | 146, 159, 157, 146, 138 | 110 |
| 11,000 | At the same time | 100, 95, 87 | 89, 84, 80 | |
| 15,000 | In turn | 96, 92, 91 | 87, 86, 80 | 65 |

Both targets are still missed. The rest of the profile is flat: no function outside the parts below has 3%.

| Part, from profiles in which a call took 200 and 116 µs | At 2,500, with passes | At 15,000, without |
|---|---|---|
| Signature | 32 | 23 |
| Reads and writes, in the kernel | 24 | 20 |
| Replay and history | 5 | 3 |
| Their sum, the roofline | 61 | 46 |
| Scheduler and monitor | 31 | 6 |
| Clearing new pages, until the heap has reached its size | 12 | 4 |

## What failed

- **A pass every 11.25 ms, so that the verification's pause of 10 ms would end first.** One reader that finished after the pass started a batch of its own, and the next pass's requests then waited a whole pause.
  The median order took 6 to 11 ms longer than at bd576128. The verification now waits for the next pass, and the difference was -7 and +4 ms.
- **The pass as an alternative to the other delays.** An order waits for both. With 60,000 calls a second offered, cancel p99 was 73 and 414 ms above that of bd576128. Once the delays
  were added, the difference was +135, +143 and -263 ms, with up to 4% more throughput.

Not built, with the gain estimated from the profile: no wakeup of a session that only awaits finality (2%), no separate update for finality (3%), and forwarding the received bytes without encoding them again (2%).
Batches of 20 ms would save about a tenth at 2,500 calls a second, but add 5 ms to every order.

## Independent test

A gateway process took 9,155 connections in 20 s, 24 at a time. They sent partial frames, frames within the handshake's packet, frames around the size of the read buffer and frames of 1 MiB, or ended with a half-close or a reset.
Every expected answer arrived, and no descriptor or goroutine leaked. With 200 open streams, SIGTERM ended the process in 0.2 s. The nginx tests passed. The code passes `go vet` for macOS, but was not run there.

One fault appeared, in a metric. Two clients that had stopped reading were disconnected, but `kaldera_stream_slow_subscribers_total` stayed at 0, because the reader's error preceded the writer's. Both now report the timeout.
