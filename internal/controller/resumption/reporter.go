package resumption

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// TickIntervalMs is the time between two calls of Tick.
	TickIntervalMs = 1_000
	// idleTicksMin without a new block exceed the block interval, and leave half of the ledger's 10 s for objections.
	idleTicksMin = 5
	// peersPerTick are asked in turn. A node that has the proposal answers too, so it spreads exponentially.
	peersPerTick = 2
	// proposalLifetimeTicks is for how long the last copy of a proposal is offered to peers.
	proposalLifetimeTicks = 5
	// hopsMax ends a report that circles among nodes that have the proposal from each other.
	hopsMax = 8
	// reportsPerPeerMax in each tick allow one peer to relay for all signers.
	reportsPerPeerMax = protocol.SignersMax
)

// Config is the fixed input of a Reporter.
type Config struct {
	ChainID     ledger.ChainID
	ProducerKey ledger.Producer
	// Keys sign each report. Without any, a report can only object.
	Keys []*ledger.PrivateKey
	// GetView returns the node's present state.
	GetView func() View
}

// View is what a Reporter needs of the node.
type View struct {
	Heads Heads
	// HasUnreadHeads is set while the node cannot read its saved heads, which may be above Heads.
	HasUnreadHeads bool
	// ChainHeight is the head of the node's state. It is above Heads after the load of a snapshot.
	ChainHeight uint64
	// LedgerHeight changes with each new block of the ledger.
	LedgerHeight uint64
	// Peers lists the connected peers in a stable order.
	Peers []ledger.PublicKey
}

// Output is what the runtime must do after some inputs. Losing any part is safe, because each tick repeats it.
type Output struct {
	// QueriesLedger asks for GetResumeStatus at every endpoint at once, and for HandleProposal with each proposal.
	QueriesLedger bool
	// Reports go to every endpoint.
	Reports []ledgerapi.Report
	// Messages are for the peers' HandleMessage.
	Messages []Message
}

// Message is a payload for the peer that authenticated with the key To.
type Message struct {
	To      ledger.PublicKey
	Payload []byte
}

// Reporter answers the ledger's proposals, and relays them and the peers' reports. It is not thread-safe.
type Reporter struct {
	config Config
	// tickCount is the time. ledgerHeight last changed at heightTick.
	tickCount, heightTick, ledgerHeight uint64
	nextPeerIndex                       uint64
	offer                               offer
	// queryTicks holds the tick of each recent query that its peer has not answered.
	queryTicks map[ledger.PublicKey]uint64
	// The maps below bound the work of one tick.
	answeredPeers map[ledger.PublicKey]bool
	reportCounts  map[ledger.PublicKey]int
	postedReports map[ledger.Hash]bool
	output        Output
}

// offer is the proposal that peers get, until expiryTick.
type offer struct {
	ledgerapi.Proposal
	// source is the peer that has relayed it, or zero for an own endpoint.
	source     ledger.PublicKey
	expiryTick uint64
	// isRetired is set if the node has seen the proposal's key retire.
	isRetired bool
}

// New returns a Reporter that the first Tick starts.
func New(config Config) *Reporter {
	r := &Reporter{
		config: config, queryTicks: map[ledger.PublicKey]uint64{}, answeredPeers: map[ledger.PublicKey]bool{},
		reportCounts: map[ledger.PublicKey]int{}, postedReports: map[ledger.Hash]bool{},
	}
	// Nodes connect in much the same order, so each starts at an index of its own.
	if len(config.Keys) > 0 {
		publicKey := config.Keys[0].PublicKey()
		r.nextPeerIndex = uint64(binary.BigEndian.Uint32(publicKey[:]))
	}
	return r
}

// Tick advances the time by TickIntervalMs. It looks for a proposal after the start, and while no block arrives.
func (r *Reporter) Tick() {
	r.tickCount++
	clear(r.answeredPeers)
	clear(r.reportCounts)
	clear(r.postedReports)
	maps.DeleteFunc(r.queryTicks, func(_ ledger.PublicKey, tick uint64) bool { return tick+proposalLifetimeTicks < r.tickCount })
	view := r.config.GetView()
	if view.LedgerHeight != r.ledgerHeight {
		r.ledgerHeight, r.heightTick = view.LedgerHeight, r.tickCount
	}
	// The first heights of a node that starts may be old, so they do not show that the ledger runs.
	if r.tickCount > 2*idleTicksMin && r.tickCount < r.heightTick+idleTicksMin-1 {
		return
	}
	r.output.QueriesLedger = true
	for range min(peersPerTick, len(view.Peers)) {
		r.nextPeerIndex++
		peer := view.Peers[r.nextPeerIndex%uint64(len(view.Peers))]
		r.queryTicks[peer] = r.tickCount
		r.sendMessage(peer, query{})
	}
}

// HandleProposal processes the answer of an own endpoint. It returns an error if the producer did not sign proposal.
func (r *Reporter) HandleProposal(proposal ledgerapi.Proposal) error {
	return r.answerProposal(ledger.PublicKey{}, proposal)
}

// HandleMessage processes the payload of a peer's Message. It returns an error only if no correct peer sends that.
func (r *Reporter) HandleMessage(from ledger.PublicKey, payload []byte) error {
	decoded, err := decodeMessage(payload)
	switch decoded := decoded.(type) {
	case query:
		if r.hasOffer() && r.offer.source != from && !r.answeredPeers[from] {
			r.answeredPeers[from] = true
			r.sendMessage(from, relayedProposal{r.offer.Proposal})
		}
	case relayedProposal:
		if _, isQueried := r.queryTicks[from]; isQueried {
			delete(r.queryTicks, from)
			return r.answerProposal(from, decoded.Proposal)
		}
	case relayedReport:
		return r.relayReport(from, decoded)
	}
	return err
}

// TakeOutput returns the work that the inputs since the last call have caused.
func (r *Reporter) TakeOutput() Output {
	output := r.output
	r.output = Output{}
	return output
}

func (r *Reporter) hasOffer() bool { return r.tickCount < r.offer.expiryTick }

// answerProposal reports for every proposal, so that an old one from a faulty source hides no other.
// A retired key signs the proposals of a ledger that has lost a handover. It may also have leaked, so its proposal gets an
// unsigned report, which can only object.
func (r *Reporter) answerProposal(source ledger.PublicKey, proposal ledgerapi.Proposal) error {
	isRetired := proposal.Verify(r.config.ChainID, r.config.ProducerKey) != nil
	if isRetired {
		if err := proposal.Verify(r.config.ChainID, r.config.ProducerKey.GetFirstKey()); err != nil {
			return err
		}
	}
	r.updateOffer(offer{proposal, source, r.tickCount + proposalLifetimeTicks, isRetired})
	view, keys := r.config.GetView(), r.config.Keys
	// The headers would support a head below a snapshot's final block, for which the node has no header.
	if isRetired || view.HasUnreadHeads || view.ChainHeight > max(view.Heads.GetLast().Height, proposal.Head.Height) {
		keys = nil
	}
	report, err := ledgerapi.SignReport(r.config.ChainID, proposal.Nonce, view.Heads.SignedHeads, keys)
	if err == nil {
		r.sendReport(source, relayedReport{Report: report})
	}
	return err
}

// updateOffer keeps the newest copy. A repeated one renews nothing, so a proposal that has ended expires on every node.
// An own endpoint is the shortest route, and remains the source of its proposal for as long as it shows that.
// A retired key's proposal never displaces one of the present key, whatever its TimeMs.
func (r *Reporter) updateOffer(received offer) {
	isSameNonce, isNewer := received.Nonce == r.offer.Nonce, received.TimeMs > r.offer.TimeMs
	var isAdopted bool
	switch {
	case received.isRetired != r.offer.isRetired:
		isAdopted = !received.isRetired || !r.hasOffer()
	case !isSameNonce:
		isAdopted = isNewer || !r.hasOffer()
	case received.source.IsZero():
		isAdopted = true
	default:
		isAdopted = isNewer && (!r.offer.source.IsZero() || !r.hasOffer())
	}
	if isAdopted {
		r.offer = received
	}
}

func (r *Reporter) relayReport(from ledger.PublicKey, report relayedReport) error {
	if !r.hasOffer() || report.Nonce != r.offer.Nonce || report.hopCount >= hopsMax || r.reportCounts[from] == reportsPerPeerMax {
		return nil
	}
	r.reportCounts[from]++
	if _, err := report.Verify(r.config.ChainID, r.config.ProducerKey); err != nil {
		return err
	}
	report.hopCount++
	r.sendReport(r.offer.source, report)
	return nil
}

// sendReport sends report to the peer with the key recipient or, if that is zero, to the ledger.
func (r *Reporter) sendReport(recipient ledger.PublicKey, report relayedReport) {
	if !recipient.IsZero() {
		r.sendMessage(recipient, report)
		return
	}
	if id := ledger.Hash(sha256.Sum256(relayedReport{Report: report.Report}.appendTo(nil))); !r.postedReports[id] {
		r.postedReports[id] = true
		r.output.Reports = append(r.output.Reports, report.Report)
	}
}

func (r *Reporter) sendMessage(to ledger.PublicKey, content message) {
	r.output.Messages = append(r.output.Messages, Message{To: to, Payload: content.appendTo(nil)})
}
