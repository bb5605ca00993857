package nodepool

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

const (
	// SilenceMemory is how long reads avoid a node that was silent, unless it answers meanwhile.
	SilenceMemory = 30 * time.Second
	// OverloadMemory is how long after a pause a slow answer means load and causes no probes, each of which needs a connection.
	OverloadMemory = 30 * time.Second
	// updateMemory is how long, at most, a submission's update shows that its node is alive.
	updateMemory = 1250 * time.Millisecond
)

// Pool holds the URLs of equivalent nodes. Requests stay with one node until it fails. It is safe for concurrent use.
type Pool struct {
	nodes        []node
	currentIndex atomic.Int64
	// probes holds the round of probes for each silent node, and statusReads the unanswered probe of each node.
	probes, statusReads singleflight.Group
	hasAnswered         atomic.Bool
	pauseTime           timestamp
	// allSilentTime is when a round of probes last got no answer from any node, and quickAnswerTime when a request last got one at once.
	allSilentTime, quickAnswerTime timestamp
	isLoopback                     bool
	comparisons                    comparisonSchedule
	// profile is a ledger.Profile.
	profile atomic.Uint32
	// genesisHashes has the arguments of SetGenesisHash.
	genesisHashes sync.Map
}

type node struct {
	// redactedURL has no password, for error messages.
	url, redactedURL string
	// updateTime is when it last sent a current update of a submission. silenceTime is zero if it has answered since.
	updateTime, silenceTime timestamp
	// responseTime is the peak of its recent response times, or zero before the first.
	responseTime atomic.Int64
	// network is nil while it is unknown.
	network atomic.Pointer[servedNetwork]
}

// timestamp is a time in Unix nanoseconds, or zero.
type timestamp struct{ atomic.Int64 }

func (t *timestamp) setNow() { t.Store(time.Now().UnixNano()) }

func (t *timestamp) isWithin(age time.Duration) bool {
	return time.Since(time.Unix(0, t.Load())).Abs() < age
}

// WereAllSilent reports whether every node has left a probe unanswered at the same time within OverloadMemory. They are then busy rather
// than dead, and leaving one would only add a connection and a request to another.
func (p *Pool) WereAllSilent() bool { return p.allSilentTime.isWithin(OverloadMemory) }

// New returns the Pool of the nodes at nodeURLs, in order of preference.
func New(nodeURLs []string) (*Pool, error) {
	if len(nodeURLs) == 0 {
		return nil, errors.New("nodeURLs is empty, expected at least one URL")
	}
	pool := &Pool{nodes: make([]node, len(nodeURLs)), isLoopback: true}
	for index, nodeURL := range nodeURLs {
		parsed, err := url.Parse(nodeURL)
		if err != nil || !httpclient.IsBaseURL(nodeURL) {
			// The URL may hold a credential.
			return nil, fmt.Errorf("node URL %d of %d is invalid, expected one such as http://127.0.0.1:8700, without a query or a fragment",
				index+1, len(nodeURLs))
		}
		pool.nodes[index].url, pool.nodes[index].redactedURL = strings.TrimRight(nodeURL, "/"), httpclient.RedactURL(nodeURL)
		address, err := netip.ParseAddr(parsed.Hostname())
		pool.isLoopback = pool.isLoopback && (parsed.Hostname() == "localhost" || (err == nil && address.IsLoopback()))
	}
	return pool, nil
}

// Len returns the number of nodes.
func (p *Pool) Len() int { return len(p.nodes) }

// IsLoopback reports whether every node is on this machine.
func (p *Pool) IsLoopback() bool { return p.isLoopback }

// GetURL returns the base URL of the node at index.
func (p *Pool) GetURL(index int) string { return p.nodes[index].url }

// GetRedactedURL is GetURL without a password.
func (p *Pool) GetRedactedURL(index int) string { return p.nodes[index].redactedURL }

// GetSelected returns the index of the node that gets the next request.
func (p *Pool) GetSelected() int { return int(p.currentIndex.Load()) }

// Replace selects the node at newIndex, unless a concurrent request has already left the one at oldIndex.
func (p *Pool) Replace(oldIndex, newIndex int) {
	p.currentIndex.CompareAndSwap(int64(oldIndex), int64(newIndex))
}

// Skip moves from the node at index to the next that is not silent. If all others are silent, it stays after a cause that
// isTransientAnswer.
func (p *Pool) Skip(index int, cause error) {
	for offset := range p.Len() - 1 {
		if candidate := (index + 1 + offset) % p.Len(); !p.isSilent(candidate) {
			p.Replace(index, candidate)
			return
		}
	}
	if !isTransientAnswer(cause) {
		p.Replace(index, (index+1)%p.Len())
	}
}

// RecordPause notes that a node has asked for a pause.
func (p *Pool) RecordPause() { p.pauseTime.setNow() }

// RecordUpdate notes that the node at index is alive and current, so that its silence on another request means only load.
func (p *Pool) RecordUpdate(index int) {
	p.nodes[index].updateTime.setNow()
	p.markResponsive(index)
}

func (p *Pool) isSendingUpdates(index int) bool {
	return p.nodes[index].updateTime.isWithin(p.ComputeTimeout(index, updateMemory))
}

func (p *Pool) markSilent(index int) {
	if !p.isSendingUpdates(index) {
		p.nodes[index].silenceTime.setNow()
	}
}

func (p *Pool) markResponsive(index int) { p.nodes[index].silenceTime.Store(0) }

func (p *Pool) isSilent(index int) bool { return p.nodes[index].silenceTime.isWithin(SilenceMemory) }
