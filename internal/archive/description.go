package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/util/strictjson"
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
	return description, NewFileError(store, descriptionName, strictjson.Decode(encoded, &description))
}

// NewMismatchError names the file of d in err, which is the failure to verify block 0 by d. Either may be the damaged one.
func (d Description) NewMismatchError(store Store, err error) error {
	return NewFileError(store, descriptionName, fmt.Errorf("it names chain %q and producer %s, with which block 0 fails: %w", d.ChainID, d.ProducerKey, err))
}

// VerifyDescription returns an error unless store has the Description of the ledger of details, and the attachment that it names.
func VerifyDescription(ctx context.Context, store Store, details ledgerapi.Details) error {
	description, err := LoadDescription(ctx, store)
	switch {
	case err != nil:
		return err
	case description.ChainID != details.ChainID || description.ProducerKey != details.ProducerKey:
		return NewFileError(store, descriptionName, fmt.Errorf("it names chain %q and producer %s, expected %q and %s",
			description.ChainID, description.ProducerKey, details.ChainID, details.ProducerKey))
	case details.HasAttachment && description.AttachmentHash.IsZero():
		return NewFileError(store, descriptionName, errors.New("it lacks the hash of the ledger's attachment"))
	}
	_, err = description.LoadAttachment(ctx, store)
	return err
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
