# FLAKY-6: an unbuffered pipe stopped synctest's clock

**Found** by CI at 4ae1d09. The tests of `internal/ledgersim/replication` hung until their timeout. The log kept only the bubble's number, which is that of `TestMalformedFrameEndsItsConnectionAndFreesItsQueue`.

**Cause.** Both ends of a WebSocket closed at once. Each wrote a TLS alert to a `net.Pipe` that the other no longer read, and held the library's `closeMu` meanwhile.
Other goroutines waited for that mutex. Such a wait stops a bubble's clock, so the writes' deadline never came. TCP buffers the alert, and a real clock ends the write, so replicas are not affected.
A loop that only started and closed three replicas hung in this way once in about 2,500 runs.

**Fix.** The tests' pipes have a send buffer. The loop then passed 1,950 runs, which is too few to confirm the fix; the evidence is the goroutine dump.
`make test-go` also allows a package 30 minutes instead of 10, because two packages took 6 on a slow host. That would not have ended this hang.

**Test.** `TestBothEndsOfAPipeWriteBeforeEitherReads` fails with the unbuffered pipe.
