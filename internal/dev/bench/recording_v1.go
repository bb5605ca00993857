package bench

import (
	"github.com/kaldera-market/kaldera/protocol"
)

// genesisV1 is protocol.Genesis as the release of rules version 1 recorded it. In gob, the length of the
// parameter array is part of its type.
type genesisV1 struct {
	protocol.Genesis
	Parameters [18]uint64
}

func (g *genesisV1) convert() *protocol.Genesis {
	copy(g.Genesis.Parameters[:], g.Parameters[:])
	g.Genesis.Parameters.ResetUndefined()
	return &g.Genesis
}
