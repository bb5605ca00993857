package launch

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// formatVersion is the value of KeyProof.Version, and so of Entry.Version.
const formatVersion = 1

// KeyProof is a signing key's consent to sign for an owner. It holds no secret, and is the only file
// that travels from the node's machine to the owner's.
type KeyProof struct {
	Version    uint64           `json:"version"`
	ChainID    ledger.ChainID   `json:"chain_id"`
	Owner      ledger.Address   `json:"owner"`
	SigningKey ledger.PublicKey `json:"signing_key"`
	Proof      ledger.Signature `json:"proof"`
	// Endpoint is the host:port that peers dial. Proof does not cover it; an Entry's Signature does.
	Endpoint string `json:"endpoint"`
}

// NewKeyProof returns signingKey's proof for owner.
func NewKeyProof(
	chainID ledger.ChainID, owner ledger.Address, signingKey *ledger.PrivateKey, endpoint string,
) (*KeyProof, error) {
	operation := protocol.NewSetSigningKey(chainID, owner, signingKey)
	proof := &KeyProof{
		Version: formatVersion, ChainID: chainID, Owner: owner, SigningKey: operation.Key, Proof: operation.Proof, Endpoint: endpoint,
	}
	return proof, proof.Validate()
}

// Validate returns an error unless the holder of p.SigningKey made p.
func (p *KeyProof) Validate() error {
	switch {
	case p.Version != formatVersion:
		return fmt.Errorf("version %d is not supported, expected %d", p.Version, formatVersion)
	case p.SigningKey.Address() == p.Owner:
		return errors.New("the signing key is the owner key; an operator needs two different keys")
	case !p.newOperation().VerifyProof(p.ChainID, p.Owner):
		return fmt.Errorf("proof is not the signature of signing_key for owner %s on chain %q", p.Owner, p.ChainID)
	}
	return protocol.ValidateEndpoint(p.Endpoint)
}

func (p *KeyProof) newOperation() protocol.SetSigningKey {
	return protocol.SetSigningKey{Key: p.SigningKey, Proof: p.Proof}
}

func (p *KeyProof) checkSubject(chainID ledger.ChainID, owner ledger.Address) error {
	if p.ChainID != chainID {
		return fmt.Errorf("the key proof of %s is for chain %q, but the ledger is %q", p.Owner, p.ChainID, chainID)
	}
	if p.Owner != owner {
		return fmt.Errorf("the key proof is for owner %s, but the owner key has address %s", p.Owner, owner)
	}
	return nil
}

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
	if _, err := protocol.ParseAmount(e.Bond, countDecimals(e.Bond)); err != nil {
		return fmt.Errorf("bond: %w", err)
	}
	if !e.OwnerKey.Verify(e.computeDigest(), e.Signature) {
		return fmt.Errorf("signature is not that of owner %s; the file was changed after it was signed", e.Owner)
	}
	return nil
}

// countDecimals stands in for the decimals of the bond asset, which an offline owner cannot look up.
func countDecimals(amount string) uint8 {
	_, fraction, _ := strings.Cut(amount, ".")
	return uint8(min(len(fraction), protocol.DecimalsMax))
}

func (e *Entry) computeDigest() ledger.Hash {
	return ledger.ComputeDigest("kaldera/genesis-entry", e.ChainID,
		codec.AppendUint(nil, e.Version), e.Custody[:], e.SigningKey[:], []byte(e.Bond), []byte(e.Endpoint))
}
