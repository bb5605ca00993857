// Package controller makes every decision of a node, without I/O, goroutines or a clock.
//
// A runtime feeds a Controller with the time, blocks, peer messages and the ledger's replies, then calls
// TakeOutput and carries out what it returns. The same inputs always give the same outputs, so the
// deterministic simulation runs exactly the code that a node runs.
//
//	Syncing --start height--> Live --theft or divergence--> Syncing (replaying) --same mismatch--> Halted
//
// A fork of a final block and a rules version that this software lacks halt a controller directly. Only
// a Live controller signs anything, and it stays Live when it falls behind.
package controller
