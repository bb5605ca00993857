package bench

import (
	"bytes"
	"encoding/gob"
	"io"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// In gob, the length of the parameter array is part of its type. A new parameter stops this line from compiling,
// because the recordings of the last release then need a type like genesisV2.
var _ [34]uint64 = protocol.Parameters{}

// genesisV1 is protocol.Genesis as the release of rules version 1 recorded it.
type genesisV1 struct {
	protocol.Genesis
	Parameters [18]uint64
}

// genesisV2 is protocol.Genesis as the releases of rules versions 2 to 4 recorded it.
type genesisV2 struct {
	protocol.Genesis
	Parameters [28]uint64
}

// genesisV5 is protocol.Genesis as the release of rules version 5 recorded it.
type genesisV5 struct {
	protocol.Genesis
	Parameters [33]uint64
}

func (g genesisV2) convert() *protocol.Genesis { return convertGenesis(&g.Genesis, g.Parameters[:]) }
func (g genesisV5) convert() *protocol.Genesis { return convertGenesis(&g.Genesis, g.Parameters[:]) }

func convertGenesis(genesis *protocol.Genesis, parameters []uint64) *protocol.Genesis {
	copy(genesis.Parameters[:], parameters)
	genesis.Parameters.ResetUndefined()
	return genesis
}

// decodeHeader reads the header of any release, and sets its Exchange. The decoder continues with block 1.
func decodeHeader(recording io.Reader) (*gob.Decoder, recordingHeader, error) {
	var header recordingHeader
	var consumed bytes.Buffer
	copies := struct{ io.Writer }{&consumed}
	decoder := gob.NewDecoder(io.TeeReader(recording, &copies))
	err := decoder.Decode(&header)
	copies.Writer = io.Discard
	if err == nil {
		if old := header.Genesis; old != nil {
			header.Exchange = convertGenesis(&old.Genesis, old.Parameters[:])
		}
		return decoder, header, nil
	}
	for _, decodeOld := range []func(*gob.Decoder) (recordingHeader, bool){decodeOldHeader[genesisV5], decodeOldHeader[genesisV2]} {
		copies.Writer = &consumed
		decoder = gob.NewDecoder(io.MultiReader(bytes.NewReader(consumed.Bytes()), io.TeeReader(recording, &copies)))
		if old, isDecoded := decodeOld(decoder); isDecoded {
			copies.Writer = io.Discard
			return decoder, old, nil
		}
	}
	return nil, header, err
}

func decodeOldHeader[G interface{ convert() *protocol.Genesis }](decoder *gob.Decoder) (_ recordingHeader, isDecoded bool) {
	var old struct {
		Version     int
		Exchange    *G
		SigningSeed ledger.Seed
	}
	if decoder.Decode(&old) != nil || old.Exchange == nil {
		return recordingHeader{}, false
	}
	return recordingHeader{Version: old.Version, Exchange: (*old.Exchange).convert(), SigningSeed: old.SigningSeed}, true
}
