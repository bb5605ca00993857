package peer

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSecp256k1KeysAuthenticateThroughTheirCertificates(t *testing.T) {
	connectNodes(t, startNode(t, firstEVMKeyIndex), startNode(t, firstEVMKeyIndex+1))

	honest := createCredentials(t, firstEVMKeyIndex, ledger.Hash{})
	certificate := require.Value(x509.ParseCertificate(honest.certificate.Certificate[0]))
	state := tls.ConnectionState{NegotiatedProtocol: honest.streamProtocol, PeerCertificates: []*x509.Certificate{certificate}}
	require.Equal(t, honest.key, require.Value(readIdentity(state)).key)
	// Any peer can copy the signature into a certificate of its own key.
	impostorKey := deriveKey(1).PublicKey()
	certificate.PublicKey = ed25519.PublicKey(impostorKey[:])
	if remote, err := readIdentity(state); err == nil && remote.key == honest.key {
		t.Fatalf("a certificate of key %s proves key %s", impostorKey, honest.key)
	}
}
