package httpapi

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blocktime"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// usedCredentialsMax of a signer's requests may overtake an earlier one.
	usedCredentialsMax = 64
	// recordedSignersMax exceeds the keys of several authorities.
	recordedSignersMax = 1024
	// roundTripAgeMax is several of a node's probes, so a dead signer soon attracts no leader.
	roundTripAgeMax = 10 * time.Second
)

// CredentialChecker accepts each credential of a signer once, and so learns the signers' clocks. It is safe for concurrent use.
type CredentialChecker struct {
	listSignerKeys func() []ledger.PublicKey
	// ChainID is set before the first request.
	ChainID ledger.ChainID

	mutex   sync.Mutex
	records *simplelru.LRU[ledger.PublicKey, signerRecord]
}

type signerRecord struct {
	// usedTimesNs holds the times of the newest accepted credentials, in ascending order.
	usedTimesNs []uint64
	// signedTime is the latest time that the key has signed. That credential arrived at arrivalTime.
	signedTime, arrivalTime time.Time
	// roundTrip is that of the connection on which the signer itself last sent a request, at roundTripTime.
	roundTrip     time.Duration
	roundTripTime time.Time
}

// NewCredentialChecker accepts the keys that listSignerKeys returns at the time of a request.
func NewCredentialChecker(listSignerKeys func() []ledger.PublicKey) *CredentialChecker {
	records, _ := simplelru.NewLRU[ledger.PublicKey, signerRecord](recordedSignersMax, nil) // It fails only for a size below 1.
	return &CredentialChecker{listSignerKeys: listSignerKeys, records: records}
}

// acceptCredential returns the signer that made request. It verifies the signature of at most one key.
func (c *CredentialChecker) acceptCredential(credential ledgerapi.Credential, request *http.Request) (_ ledger.PublicKey, isAccepted bool) {
	key, isProved := c.findProvedKey(credential, request)
	return key, isProved && c.recordUse(key, credential)
}

// findProvedKey returns the first key of credential that is a signer's now, if that has signed request.
func (c *CredentialChecker) findProvedKey(credential ledgerapi.Credential, request *http.Request) (_ ledger.PublicKey, found bool) {
	signerKeys := c.listSignerKeys()
	index := slices.IndexFunc(credential.Signatures, func(proof ledger.KeySignature) bool { return slices.Contains(signerKeys, proof.Key) })
	if index < 0 {
		return ledger.PublicKey{}, false
	}
	proof := credential.Signatures[index]
	isSignedFor := func(chainID ledger.ChainID) bool {
		line := ledgerapi.RequestLine{ChainID: chainID, Method: request.Method, URI: request.URL.RequestURI(), BodyBytes: request.ContentLength}
		return proof.Key.Verify(credential.ComputeDigest(line), proof.Signature)
	}
	return proof.Key, isSignedFor(c.ChainID) || isSignedFor("")
}

func (c *CredentialChecker) recordUse(key ledger.PublicKey, credential ledgerapi.Credential) (isAccepted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, _ := c.records.Get(key)
	if credential.GetTime().After(record.signedTime) {
		record.signedTime, record.arrivalTime = credential.GetTime(), time.Now()
	}
	index, isUsed := slices.BinarySearch(record.usedTimesNs, credential.UnixNanoseconds)
	isAccepted = credential.IsCurrent(time.Now()) && !isUsed && (index > 0 || len(record.usedTimesNs) < usedCredentialsMax)
	if isAccepted {
		extended := slices.Insert(record.usedTimesNs, index, credential.UnixNanoseconds)
		record.usedTimesNs = extended[max(0, len(extended)-usedCredentialsMax):]
	}
	c.records.Add(key, record)
	return isAccepted
}

// ListClocks returns what each known signer's clock shows now, by its latest credential.
func (c *CredentialChecker) ListClocks() blocktime.Clocks {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clocks := blocktime.Clocks{}
	for _, key := range c.records.Keys() {
		record, _ := c.records.Peek(key)
		clocks[key] = record.signedTime.Add(time.Since(record.arrivalTime))
	}
	return clocks
}

func (c *CredentialChecker) recordRoundTrip(key ledger.PublicKey, roundTrip time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record, found := c.records.Peek(key); found {
		record.roundTrip, record.roundTripTime = roundTrip, now
		c.records.Add(key, record)
	}
}

// ListRoundTrips returns the round trip to each signer that has recently sent a request to this server.
func (c *CredentialChecker) ListRoundTrips(now time.Time) map[ledger.PublicKey]time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	roundTrips := map[ledger.PublicKey]time.Duration{}
	for _, key := range c.records.Keys() {
		if record, _ := c.records.Peek(key); now.Sub(record.roundTripTime) < roundTripAgeMax {
			roundTrips[key] = record.roundTrip
		}
	}
	return roundTrips
}
