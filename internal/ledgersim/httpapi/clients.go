package httpapi

import (
	"context"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ListedLagMsMax is how far behind the head a listed client keeps its class, so that it can catch up after an
// outage. A download of the whole chain would suspend every public client for its duration.
const ListedLagMsMax = 2 * ledger.MinuteMs

// ClientIdentity is what a server knows about the sender of a request.
type ClientIdentity struct {
	// Key names the client in rate limits and budgets: a signer's public key, or else a network address.
	Key   string
	Class egress.Class
	// ClaimedKeys selects the client's shards. Shards are public, so the claim needs no proof.
	ClaimedKeys []ledger.PublicKey
	// signerKey is set in egress.ClassSigner. checker has then accepted credential.
	signerKey  ledger.PublicKey
	credential ledgerapi.Credential
	checker    *CredentialChecker
}

func identifyClient(request *http.Request, limits Limits, credentials *CredentialChecker) (ClientIdentity, error) {
	client := ClientIdentity{Key: httpserve.GetClientKey(request, limits.TrustedProxies), Class: egress.ClassPublic}
	address := httpserve.GetClientAddress(request, limits.TrustedProxies)
	if slices.ContainsFunc(limits.ListedClients, func(listed netip.Prefix) bool { return listed.Contains(address) }) {
		client.Class = egress.ClassListed
	}
	text := request.Header.Get(ledgerapi.CredentialHeader)
	if text == "" {
		return client, nil
	}
	credential, err := ledgerapi.DecodeCredential(text)
	if err != nil {
		return client, NewBadRequest(err)
	}
	for _, signature := range credential.Signatures {
		client.ClaimedKeys = append(client.ClaimedKeys, signature.Key)
	}
	if key, isAccepted := credentials.acceptCredential(credential, request); isAccepted {
		client.Key, client.Class, client.signerKey = key.String(), egress.ClassSigner, key
		client.credential, client.checker = credential, credentials
	}
	return client, nil
}

// NewScheduledWriter returns the egress.Writer of the response to request.
func NewScheduledWriter(scheduler *egress.Scheduler, writer http.ResponseWriter, request *http.Request) *egress.Writer {
	client := GetClient(request)
	return scheduler.NewWriter(request.Context(), egress.Client{Key: client.Key, Class: client.Class}, http.NewResponseController(writer).Flush)
}

// SelectBlockClass returns the class in which the client receives a block that is lagBlocks below the head.
func (c ClientIdentity) SelectBlockClass(lagBlocks uint64, profile ledger.Profile) egress.Class {
	switch {
	case lagBlocks <= ledger.FinalityDepth, c.Class == egress.ClassListed && lagBlocks <= profile.CountBlocks(ListedLagMsMax):
		return c.Class
	case c.Class == egress.ClassPublic:
		return egress.ClassHistory
	}
	return egress.ClassPublic
}

type clientIdentityKey struct{}

// WithClient identifies the client of each request before next, which may then call GetClient.
func WithClient(next http.Handler, limits Limits, credentials *CredentialChecker) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		client, err := identifyClient(request, limits, credentials)
		if err != nil {
			writer.Header().Set("Connection", "close") // This response precedes every limit, so it must not be repeatable.
			WriteError(writer, err)
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), clientIdentityKey{}, client)))
	}
}

// GetClient returns the sender of a request that has passed WithClient.
func GetClient(request *http.Request) ClientIdentity {
	return request.Context().Value(clientIdentityKey{}).(ClientIdentity)
}

// FindDirectSigner returns the key that the sender of request has proved, unless a proxy names itself between them.
func FindDirectSigner(request *http.Request) (_ ledger.PublicKey, found bool) {
	client := GetClient(request)
	return client.signerKey, client.Class == egress.ClassSigner && request.Header.Get("X-Forwarded-For") == ""
}

// FindCurrentKey is for a stream that passed FindDirectSigner, and may outlast provedKey. It returns that while it is a signer's, and
// then the key that has replaced it, if that has signed request too.
func FindCurrentKey(request *http.Request, provedKey ledger.PublicKey) (_ ledger.PublicKey, found bool) {
	client := GetClient(request)
	if slices.Contains(client.checker.listSignerKeys(), provedKey) {
		return provedKey, true
	}
	return client.checker.findProvedKey(client.credential, request)
}

// SelectRequestClass returns the class of a request that asks for no block, and of its response.
func SelectRequestClass(request *http.Request) egress.Class {
	if request.URL.Path == SubmissionPath && request.ContentLength != 0 { // The ingress.Queue bounds their rate.
		return min(GetClient(request).Class, egress.ClassListed)
	}
	return GetClient(request).Class
}
