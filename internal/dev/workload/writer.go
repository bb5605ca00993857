package workload

import (
	"bufio"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Encode writes t as JSON Lines.
func (t *Trace) Encode(output io.Writer) error {
	initial, err := t.Genesis.resolveCatalog()
	if err != nil {
		return err
	}
	symbols := NewSymbols(&initial)
	buffered := bufio.NewWriterSize(output, 256<<10)
	encoder := jsontext.NewEncoder(buffered)
	if err := json.MarshalEncode(encoder, genesisRecord{Op: genesisOp, Genesis: t.Genesis}, json.Deterministic(true)); err != nil {
		return err
	}
	for block, err := range t.Blocks {
		if err != nil {
			return err
		}
		for index := range block.Lines {
			if err := json.MarshalEncode(encoder, new(symbols.newRecord(&block.Lines[index]))); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}
