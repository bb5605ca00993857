// Package replaytest builds a genesis and signed blocks for tests. It enforces none of the ledger's
// rules, so a test can also build the blocks that only a faulty ledger or colluding signers produce.
package replaytest
