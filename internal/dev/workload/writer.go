package workload

import (
	"bufio"
	"io"

	"github.com/segmentio/encoding/json"
)

// Encode writes t as JSON Lines.
func (t *Trace) Encode(output io.Writer) error {
	buffered := bufio.NewWriterSize(output, 256<<10)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(genesisRecord{Op: genesisOp, Genesis: t.Genesis}); err != nil {
		return err
	}
	for block, err := range t.Blocks {
		if err != nil {
			return err
		}
		for index := range block.Lines {
			if err := encoder.Encode(new(newRecord(&block.Lines[index]))); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}
