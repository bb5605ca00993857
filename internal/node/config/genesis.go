package config

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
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

// ApplyProducerKey returns genesis with the key that signs this node's blocks.
func (l *Ledger) ApplyProducerKey(genesis *protocol.Genesis) (*protocol.Genesis, error) {
	switch {
	case genesis.EVM == nil && l.ProducerKey == "":
		return genesis, nil
	case genesis.EVM == nil:
		return nil, fmt.Errorf("ledger.producer_key (--producer-key) is only for an EVM chain; the genesis of %q names its producer", genesis.ChainID)
	case l.ProducerKey == "":
		return nil, errors.New("an EVM chain needs ledger.producer_key (--producer-key): the producer_key in /v1/info of your own deriver")
	}
	var key ledger.PublicKey
	if err := key.UnmarshalText([]byte(l.ProducerKey)); err != nil {
		return nil, fmt.Errorf("ledger.producer_key: %w", err)
	}
	return genesis.WithDeriverKey(key), nil
}
