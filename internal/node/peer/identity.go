package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	mathrand "math/rand/v2"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
)

// The first byte of a message names its recipient in the node. 2 is retired.
const (
	KindController byte = 1
	KindRelay      byte = 3
	KindDelivery   byte = 4
	KindResumption byte = 5
	KindDistance   byte = 6
)

// RegionalShardProtocolVersion adds regional shards to KindDelivery. A node of the previous version closes a connection that carries them.
const RegionalShardProtocolVersion = 6

const (
	// messageProtocolVersionMin is the newest version of release 699c950e. The handshake with an older peer fails.
	messageProtocolVersionMin = 5
	messageProtocolVersionMax = RegionalShardProtocolVersion
	streamProtocolVersion     = 1
)

// identity is what a TLS handshake proves about the other side.
type identity struct {
	key ledger.PublicKey
	// instance is the certificate's random serial number. It changes when the peer restarts.
	instance uint64
}

// formatHint returns the name under which a dialer announces itself in its first message, before any
// costly cryptography. It is not authenticated, so it can end no connection but the one that carries it.
func (i identity) formatHint() string { return fmt.Sprintf("%s.%d", i.key, i.instance) }

func parseHint(hint string) (claimed identity, err error) {
	key, instance, _ := strings.Cut(hint, ".")
	claimed.instance, err = strconv.ParseUint(instance, 10, 64)
	err = errors.Join(err, claimed.key.UnmarshalText([]byte(key)))
	return claimed, err
}

// credentials holds what the local side presents in a handshake.
type credentials struct {
	identity
	certificate tls.Certificate
	// messageProtocols, newest first, and streamProtocol are the ALPN names of the two kinds of connection.
	messageProtocols []string
	streamProtocol   string
}

// newCredentials wraps key in a self-signed certificate. Using the custody key for TLS is safe: the
// ledger accepts signatures of 32-byte digests only, and every message that TLS or X.509 signs is longer.
func newCredentials(key *ledger.PrivateKey, genesisHash ledger.Hash) (*credentials, error) {
	seed := key.Seed()
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	local := identity{key: key.PublicKey(), instance: mathrand.Uint64()}
	template := &x509.Certificate{SerialNumber: new(big.Int).SetUint64(local.instance)}
	if local.key.IsEVM() {
		signature := key.Sign(computeBindingDigest(privateKey.Public().(ed25519.PublicKey)))
		template.SubjectKeyId = signature[:]
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	var messageProtocols []string
	for version := messageProtocolVersionMax; version >= messageProtocolVersionMin; version-- {
		messageProtocols = append(messageProtocols, fmt.Sprintf("kaldera-messages/%d/%s", version, genesisHash))
	}
	return &credentials{
		identity:         local,
		certificate:      tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey},
		messageProtocols: messageProtocols,
		streamProtocol:   fmt.Sprintf("kaldera-stream/%d/%s", streamProtocolVersion, genesisHash),
	}, nil
}

// computeBindingDigest returns what a secp256k1 key, which TLS cannot use, signs to name the key of its certificate.
// The signature is the certificate's subject key identifier.
func computeBindingDigest(certificateKey ed25519.PublicKey) ledger.Hash {
	return ledger.ComputeDigest("kaldera/tls-key", "", certificateKey)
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
		// Messages are public and need only authentication, so the post-quantum key exchange buys nothing.
		CurvePreferences: []tls.CurveID{tls.X25519},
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
	remote := identity{key: ledger.PublicKey(key), instance: certificate.SerialNumber.Uint64()}
	if binding := certificate.SubjectKeyId; len(binding) == len(ledger.Signature{}) {
		var isValid bool
		if remote.key, isValid = ledger.RecoverEVMKey(computeBindingDigest(key), ledger.Signature(binding)); !isValid {
			return identity{}, errors.New("certificate has an invalid secp256k1 signature of its key")
		}
	}
	return remote, nil
}
