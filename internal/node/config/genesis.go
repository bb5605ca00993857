package config

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

// LoadGenesis reads and validates a genesis file.
func LoadGenesis(path string) (*protocol.Genesis, error) {
	encoded, err := fileio.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("load genesis: %w", err)
	}
	genesis, err := protocol.DecodeGenesis(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}
