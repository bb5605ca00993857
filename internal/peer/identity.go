package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

const protocolVersion = 1

// identity is what a TLS handshake proves about the other side.
type identity struct {
	key ledger.PublicKey
	// instance is the certificate's random serial number. It changes when the peer restarts.
	instance string
}

// credentials holds what the local side presents in a handshake.
type credentials struct {
	key         ledger.PublicKey
	certificate tls.Certificate
	// messageProtocol and streamProtocol are the ALPN names of the two kinds of connection.
	messageProtocol, streamProtocol string
}

// newCredentials wraps key in a self-signed certificate. Using the custody key for TLS is safe: the
// ledger accepts signatures of 32-byte digests only, and every message that TLS or X.509 signs is longer.
func newCredentials(key *ledger.PrivateKey, genesisHash ledger.Hash) (*credentials, error) {
	seed := key.Seed()
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{} // CreateCertificate draws the serial number.
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &credentials{
		key:             key.PublicKey(),
		certificate:     tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey},
		messageProtocol: fmt.Sprintf("kaldera-messages/%d/%s", protocolVersion, genesisHash),
		streamProtocol:  fmt.Sprintf("kaldera-stream/%d/%s", protocolVersion, genesisHash),
	}, nil
}

// newTLSConfig returns the configuration of either side. The handshake fails unless both sides name
// one of protocols and isAuthorized accepts the other side's key.
func (c *credentials) newTLSConfig(isAuthorized func(ledger.PublicKey) bool, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{c.certificate},
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		// The ledger is the only authority, so VerifyConnection replaces the check of a certificate
		// chain. TLS itself still verifies that the other side holds the private key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			remote, err := readIdentity(state)
			if err == nil && !isAuthorized(remote.key) {
				return fmt.Errorf("signing key %s is not authorized", remote.key)
			}
			return err
		},
	}
}

func readIdentity(state tls.ConnectionState) (identity, error) {
	if state.NegotiatedProtocol == "" {
		return identity{}, errors.New("handshake names no application protocol")
	}
	if len(state.PeerCertificates) != 1 {
		return identity{}, fmt.Errorf("handshake has %d certificates, expected 1", len(state.PeerCertificates))
	}
	certificate := state.PeerCertificates[0]
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return identity{}, fmt.Errorf("certificate has key type %T, expected Ed25519", certificate.PublicKey)
	}
	return identity{key: ledger.PublicKey(key), instance: string(certificate.SerialNumber.Bytes())}, nil
}
