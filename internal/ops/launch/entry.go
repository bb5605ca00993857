package launch

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// Entry is an operator's consent to be in the first signer set of one custody account.
type Entry struct {
	KeyProof
	// Custody keeps the entry from being reused for another launch on the same ledger.
	Custody ledger.Address `json:"custody"`
	// Bond is a decimal amount of the bond asset.
	Bond      string           `json:"bond"`
	OwnerKey  ledger.PublicKey `json:"owner_key"`
	Signature ledger.Signature `json:"signature"`
}

// NewEntry returns the entry that ownerKey signs for the node that made proof.
func NewEntry(proof *KeyProof, custody ledger.Address, bond string, ownerKey *ledger.PrivateKey) (*Entry, error) {
	if err := proof.checkSubject(proof.ChainID, ownerKey.Address()); err != nil {
		return nil, err
	}
	entry := &Entry{KeyProof: *proof, Custody: custody, Bond: bond, OwnerKey: ownerKey.PublicKey()}
	entry.Signature = ownerKey.Sign(entry.computeDigest())
	return entry, entry.Validate()
}

// Validate returns an error unless both e.OwnerKey and the signing key signed e. On a ledger with key rotation,
// checkOwnerKeys decides whether e.OwnerKey is the owner's.
func (e *Entry) Validate() error {
	if err := e.KeyProof.Validate(); err != nil {
		return err
	}
	if err := e.checkSubject(e.ChainID, e.OwnerKey.Address()); err != nil && e.ChainID.IsEVM() {
		return err
	}
	if e.OwnerKey.IsEVM() != e.ChainID.IsEVM() {
		return fmt.Errorf("the owner key must be a wallet's (`kaldera key new --evm`) on an EVM chain and an Ed25519 key on any other, and the chain is %q", e.ChainID)
	}
	if e.ChainID.IsEVM() && e.Custody != e.ChainID.GetEVMCustody() {
		return fmt.Errorf("custody is %s, but the chain id is %q", e.Custody.FormatEVM(), e.ChainID)
	}
	if _, err := protocol.ParseAmount(e.Bond, protocol.CountDecimals(e.Bond)); err != nil {
		return fmt.Errorf("bond: %w", err)
	}
	if !e.OwnerKey.Verify(e.computeDigest(), e.Signature) {
		return fmt.Errorf("signature is not that of owner %s; the file was changed after it was signed", e.Owner)
	}
	return nil
}

// checkOwnerKeys returns an error unless the OwnerKey of each of entries controlled its owner's account after block height.
// An export bonds the owner's tokens, which a key that a rotation has replaced must not be able to do.
func checkOwnerKeys(ctx context.Context, base ledgerapi.Client, entries []*Entry, height uint64) error {
	for _, entry := range entries {
		account, err := base.GetAccountAt(ctx, entry.Owner, height)
		if errors.Is(err, ledgerapi.ErrPruned) {
			account, err = base.GetAccount(ctx, entry.Owner)
		}
		if err != nil && !errors.Is(err, ledger.ErrNotFound) { // An account without an explicit authority is not found.
			return err
		}
		isOwnerKey := entry.OwnerKey.Address() == entry.Owner
		if authority := account.Authority; authority != nil {
			index, found := authority.FindKey(entry.OwnerKey)
			isOwnerKey = found && authority.Keys[index].Weight >= authority.Threshold
		}
		if !isOwnerKey {
			return fmt.Errorf("key %s signed the entry of %s, but does not control that account; "+
				"the owner must sign an entry with its current key", entry.OwnerKey, entry.Owner)
		}
	}
	return nil
}

func (e *Entry) computeDigest() ledger.Hash {
	return ledger.ComputeDigest("kaldera/genesis-entry", e.ChainID,
		codec.AppendUint(nil, e.Version), e.Custody[:], e.SigningKey[:], []byte(e.Bond), []byte(e.Endpoint))
}
