package ledgerapi

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// CredentialHeader is the request header that carries Credential.Encode.
	CredentialHeader = "Kaldera-Signer"
	// CredentialKeysMax caps the keys of a Credential.
	CredentialKeysMax = 16
	// CredentialLifetime is how far the time of a Credential may be from the server's clock.
	CredentialLifetime = 10 * time.Minute
)

// Credential proves that the sender of one request holds keys, whatever its network address. It gives a key of a priority
// account precedence on a replica's link. A replica accepts it once, so a mirror or a proxy that sees it can only pass that request on.
type Credential struct {
	UnixNanoseconds uint64
	Signatures      []ledger.KeySignature
}

// RequestLine is the part of a request that a Credential signs, which determines its cost.
type RequestLine struct {
	// ChainID names the ledger. A signer of release c6e7c95 leaves it empty, which every ledger accepts.
	ChainID ledger.ChainID
	Method  string
	// URI is the path and the query, without the prefix of a proxy.
	URI       string
	BodyBytes int64
}

// SignCredential signs now and request with each of the first CredentialKeysMax keys.
func SignCredential(now time.Time, request RequestLine, keys []*ledger.PrivateKey) Credential {
	credential := Credential{UnixNanoseconds: uint64(now.UnixNano())}
	for _, key := range keys[:min(len(keys), CredentialKeysMax)] {
		credential.Signatures = append(credential.Signatures,
			ledger.KeySignature{Key: key.PublicKey(), Signature: key.Sign(credential.ComputeDigest(request))})
	}
	return credential
}

// ComputeDigest returns what each key signs.
func (c Credential) ComputeDigest(request RequestLine) ledger.Hash {
	content := codec.AppendUint(codec.AppendUint(nil, c.UnixNanoseconds), uint64(request.BodyBytes))
	return ledger.ComputeDigest("ledger/client-credential", request.ChainID, codec.AppendBytes(codec.AppendBytes(content, request.Method), request.URI))
}

// GetTime returns the time of signing by the signer's clock.
func (c Credential) GetTime() time.Time { return time.Unix(0, int64(c.UnixNanoseconds)) }

// IsCurrent reports whether c's time is within CredentialLifetime of now.
func (c Credential) IsCurrent(now time.Time) bool {
	return now.Sub(c.GetTime()).Abs() <= CredentialLifetime
}

// Encode returns the value of CredentialHeader.
func (c Credential) Encode() string {
	encoded := codec.AppendCount(codec.AppendUint(nil, c.UnixNanoseconds), len(c.Signatures))
	for _, signature := range c.Signatures {
		encoded = append(append(encoded, signature.Key[:]...), signature.Signature[:]...)
	}
	return base64.StdEncoding.EncodeToString(encoded)
}

// DecodeCredential decodes the result of Encode. It verifies no signature.
func DecodeCredential(text string) (Credential, error) {
	encoded, base64Err := base64.StdEncoding.DecodeString(text)
	reader := codec.NewReader(encoded)
	credential := Credential{UnixNanoseconds: reader.ReadUint()}
	credential.Signatures = make([]ledger.KeySignature, reader.ReadCount("signatures", CredentialKeysMax))
	for index := range credential.Signatures {
		reader.ReadFixed(credential.Signatures[index].Key[:])
		reader.ReadFixed(credential.Signatures[index].Signature[:])
	}
	if err := cmp.Or(base64Err, reader.Finish()); err != nil {
		return Credential{}, fmt.Errorf("decode header %s: %w", CredentialHeader, err)
	}
	return credential, nil
}
