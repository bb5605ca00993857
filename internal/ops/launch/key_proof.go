package launch

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/keyfile"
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
	operation := protocol.NewSetSigningKey(chainID, owner, signingKey.DeriveSigningKey(chainID))
	proof := &KeyProof{
		Version: formatVersion, ChainID: chainID, Owner: owner, SigningKey: operation.Key,
		Proof: operation.Proof, Endpoint: endpoint,
	}
	return proof, proof.Validate()
}

// ProveNodeKey returns the key proof for owner of the node that settings configure. If chainID
// is empty, it is that of the first of the node's ledger endpoints that answers.
func ProveNodeKey(ctx context.Context, settings *config.Config, chainID ledger.ChainID, owner ledger.Address) (*KeyProof, error) {
	signingKey, err := keyfile.Load(settings.KeyFile)
	if err != nil {
		return nil, err
	}
	if chainID == "" {
		_, info, err := ConnectLedger(ctx, settings.Ledger.URLs)
		if err != nil {
			return nil, fmt.Errorf("read the chain id from ledger.urls, because --chain-id is not given: %w", err)
		}
		chainID = info.ChainID
	}
	return NewKeyProof(chainID, owner, signingKey, settings.Peer.GetEndpoint())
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
