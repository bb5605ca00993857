package launch

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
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
	entry := &Entry{KeyProof: *proof, Custody: custody, Bond: bond, OwnerKey: ownerKey.PublicKey()}
	entry.Signature = ownerKey.Sign(entry.computeDigest())
	return entry, entry.Validate()
}

// Validate returns an error unless both the owner key and the signing key signed e.
func (e *Entry) Validate() error {
	if err := e.KeyProof.Validate(); err != nil {
		return err
	}
	if err := e.checkSubject(e.ChainID, e.OwnerKey.Address()); err != nil {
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

func (e *Entry) computeDigest() ledger.Hash {
	return ledger.ComputeDigest("kaldera/genesis-entry", e.ChainID,
		codec.AppendUint(nil, e.Version), e.Custody[:], e.SigningKey[:], []byte(e.Bond), []byte(e.Endpoint))
}
