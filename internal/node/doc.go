// Package node is the runtime around a controller: it supplies the network, the disk and the clock, and
// makes no protocol decision of its own.
//
// A node has one type for each job, and node.go connects them:
//
//	stepRunner          the signing path: step.go, blocks.go, peers.go, ledger_calls.go
//	apiBackend          what the API reads: backend.go, chain_guard.go, status.go
//	checkpointRecorder  snapshots, resume points and proofs: checkpoints.go
//	recovery            replacing the chain: recovery.go, catch_up.go, resume.go
//	reportRunner        the answers to a ledger that resumes: reports.go
//	haltHandler         the work after a halt: halt.go, custody_watch.go
//
// Every input reaches the controller through runStep, under one mutex, on the goroutine that received
// it. A step performs no I/O: messages go to bounded queues, ledger calls to new goroutines and log
// records to a buffer. The API reads the chain under a second lock that a step takes only to change the
// chain. Signing therefore never waits for a peer, a client or the disk.
//
// A snapshot is not a copy. Its writer reads the live state under that second lock, about 0.1 ms at a time, and
// replaces what later blocks changed with their undo records. Balance proofs use a copy of the changed accounts.
// Both are captured on the goroutine that applies blocks, after it has signed.
//
// Apart from the halt file, nothing in the data directory is needed for safety. The ledger is the write-ahead log,
// and a node with any subset of its files reaches the same state.
package node
