package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	descriptionName     = "archive.json"
	descriptionBytesMax = 4 << 10
)

// Description names the ledger of an archive. The signature of block 0 proves the chain id and the key.
type Description struct {
	ChainID     ledger.ChainID   `json:"chain_id"`
	ProducerKey ledger.PublicKey `json:"producer_key"`
	// AttachmentHash is the SHA-256 of AttachmentName, or zero if the ledger has none. No block commits to it.
	AttachmentHash ledger.Hash `json:"attachment_hash,omitzero"`
}

// LoadDescription returns what SaveConstantFiles has saved.
func LoadDescription(ctx context.Context, store Store) (description Description, _ error) {
	encoded, err := LoadFile(ctx, store, descriptionName, descriptionBytesMax)
	if err != nil {
		return description, err
	}
	return description, NewFileError(store, descriptionName, json.Unmarshal(encoded, &description))
}

// LoadAttachment returns nil if the ledger has none.
func (d Description) LoadAttachment(ctx context.Context, store Store) ([]byte, error) {
	if d.AttachmentHash.IsZero() {
		return nil, nil
	}
	attachment, err := LoadFile(ctx, store, AttachmentName, ledgerapi.AttachmentBytesMax)
	if err == nil && sha256.Sum256(attachment) != d.AttachmentHash {
		return nil, NewFileError(store, AttachmentName, errors.New("it does not have the hash in "+descriptionName))
	}
	return attachment, err
}

// SaveConstantFiles saves what a restore needs besides the blocks. attachment may be nil.
func SaveConstantFiles(ctx context.Context, store Store, info ledger.Info, genesisState, attachment []byte) error {
	description := Description{ChainID: info.ChainID, ProducerKey: info.ProducerKey}
	if attachment != nil {
		description.AttachmentHash = sha256.Sum256(attachment)
		if err := SaveFile(ctx, store, AttachmentName, attachment); err != nil {
			return err
		}
	}
	if err := SaveFile(ctx, store, GenesisStateName, genesisState); err != nil {
		return err
	}
	encoded, _ := json.Marshal(description) // No field can fail to encode.
	return SaveFile(ctx, store, descriptionName, encoded)
}
