package bench

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const recordingFormatVersion = 2

// recordingHeader starts a recording, which is a gob stream. One recordedBlock follows for each height.
type recordingHeader struct {
	Version  int
	Exchange *protocol.Genesis
	// Genesis replaces Exchange in older recordings.
	Genesis *genesisV1
	// SigningSeed is the test key of one genesis signer.
	SigningSeed ledger.Seed
}

type recordedBlock struct {
	Encoded   []byte
	StateHash ledger.Hash
	// LineCount counts the trace lines that were submitted for this block. The transfer cap can delay some.
	LineCount int
}
