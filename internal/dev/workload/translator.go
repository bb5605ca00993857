package workload

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Lane carries every transaction of a trace. With one lane, the ledger's sequence numbers keep a
// trader's lines in order even when a deposit waits for the transfer cap or a fork drops it.
const Lane = protocol.LaneTransfer

// swapOrderID is the first order id of every swap line. It is arbitrary, so that no order line is likely to have it.
const swapOrderID = 7_193_846_502_817_364

// Request is the content of one ledger transaction.
type Request struct {
	Key        *ledger.PrivateKey
	Sender     ledger.Address
	Operations []ledger.Operation
}

// Translator converts the lines of one trace, in order, to ledger transactions.
type Translator struct {
	// closingHeight is the block of the last votes of a close_venue line, or 0.
	closingHeight uint64
	// IsNodeDown, if set, names the nodes for which a price line reports nothing.
	IsNodeDown func(node int) bool

	network *Network
	// prices is what the feeds report in the primary markets, and listedPrices in the listed ones that have had a price line.
	prices       []uint64
	listedPrices map[protocol.MarketID]uint64
	listings     []Line
	// operators has an entry for every node that has ever bonded.
	operators []*operator
}

type operator struct {
	node              int
	owner, signingKey *ledger.PrivateKey
	// bondHeight is the block of its last valid bond line, or 0.
	bondHeight uint64
	// isJoining is set if that line made it a candidate.
	isJoining bool
	// bond sums the genesis bond and the valid bond lines.
	bond    uint64
	hasLeft bool
}

// NewTranslator returns a translator for a trace on network.
func NewTranslator(network *Network) *Translator {
	t := &Translator{network: network, listedPrices: map[protocol.MarketID]uint64{}}
	for _, market := range network.Exchange.SelectPrimary().Markets {
		t.prices = append(t.prices, market.InitialPrice)
	}
	for node := range NodesMax {
		key := network.SigningKey(node)
		if entry := network.FindGenesisOperator(node); entry != nil {
			t.operators = append(t.operators, &operator{
				node: node, owner: network.OwnerKey(node), signingKey: key, bond: entry.Bond,
			})
		}
	}
	return t
}

// IsValidPrice reports whether l is a price line that a feed can report.
func (l *Line) IsValidPrice() bool {
	return l.Op == OpPrice && l.Market < unknownID && l.Price > 0 && l.Price <= protocol.AmountMax
}

// TranslateLines returns the transactions of lines in the form that a client.Sender takes.
func (t *Translator) TranslateLines(lines []Line) []client.Request {
	translated := make([]client.Request, 0, len(lines))
	var requests []Request
	for index := range lines {
		requests = t.AppendRequests(requests[:0], &lines[index])
		for _, request := range requests {
			translated = append(translated, client.Request{Key: request.Key, Lane: Lane, Operations: request.Operations})
		}
	}
	return translated
}

// AppendRequests appends the transactions of line: exactly one for a trader's operation.
func (t *Translator) AppendRequests(requests []Request, line *Line) []Request {
	switch {
	case line.Op.IsTrading():
		return append(requests, newRequest(t.network.TraderKey(line.Trader), t.buildTraderOperations(line)))
	case line.IsValidPrice():
		return t.appendPriceFeeds(requests, line)
	case line.Op == OpBond:
		return t.appendBond(requests, line)
	case line.Op == OpListToken:
		t.listings = append(t.listings, *line)
		return t.appendListingVotes(requests, line, line.Block)
	case line.Op == OpCloseVenue:
		t.closingHeight = line.Block
		return t.appendClosingVotes(requests, line.Block)
	case line.Op == OpUnbond:
		if leaver := t.findOperator(line.Node); leaver != nil {
			leaver.hasLeft = true
		}
		return append(requests, newRequest(t.network.OwnerKey(line.Node), protocol.WrapOperations(protocol.Unbond{})))
	case line.Op == OpReplaceKey:
		return append(requests, t.buildKeyReplacement(line))
	case line.Op == OpLoseKey:
		for _, replacement := range line.ListKeyReplacements() {
			if t.findOperator(replacement.Node) != nil {
				requests = append(requests, t.buildKeyReplacement(&replacement))
			}
		}
	case line.Op == OpFork:
		// The fork may move approvals ahead of the bond that they refer to, so they are sent again.
		for _, candidate := range t.operators {
			if candidate.bondHeight > 0 && candidate.bondHeight+uint64(line.Depth) >= line.Block {
				requests = t.appendApprovals(requests, candidate)
			}
		}
		// It may also delay the votes on a closing or a listing until their notice is too short. The new ones allow for a further delay.
		if t.closingHeight > 0 && t.closingHeight+uint64(line.Depth) >= line.Block {
			requests, t.closingHeight = t.appendClosingVotes(requests, line.Block+ledger.FinalityDepth), line.Block
		}
		for index := range t.listings {
			if listing := &t.listings[index]; listing.Block+uint64(line.Depth) >= line.Block {
				requests, listing.Block = t.appendListingVotes(requests, listing, line.Block+ledger.FinalityDepth), line.Block
			}
		}
	}
	return requests
}

// appendClosingVotes appends every owner's vote to close, for the earliest activation of a vote in block height.
func (t *Translator) appendClosingVotes(requests []Request, height uint64) []Request {
	genesis := t.network.Exchange
	operations := protocol.WrapOperations(protocol.Vote{
		Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: genesis.Start.Height + height + genesis.Parameters[protocol.ClosingNoticeBlocks],
	})
	for _, sender := range t.operators {
		requests = append(requests, newRequest(sender.owner, operations))
	}
	return requests
}

func (t *Translator) buildTraderOperations(line *Line) []ledger.Operation {
	switch line.Op {
	case OpOrder:
		return protocol.WrapOperations(protocol.PlaceOrder{
			ID: line.ID, Market: line.Market, Side: line.Side, TimeInForce: line.TimeInForce,
			Price: line.Price, Quantity: line.Quantity, Type: line.Type, Stop: protocol.Stop{TriggerPrice: line.TriggerPrice},
		})
	case OpSwap:
		return protocol.WrapOperations(protocol.Swap{
			ID: swapOrderID, Asset: line.Asset, Amount: line.Amount, Minimum: line.Swap.Minimum, Markets: line.Swap.Markets,
		})
	case OpCancel:
		return protocol.WrapOperations(protocol.CancelOrder{ID: line.ID})
	case OpWithdraw:
		recipient := t.network.TraderKey(line.Trader).Address()
		return protocol.WrapOperations(protocol.Withdraw{Asset: line.Asset, Amount: line.Amount, To: recipient})
	default:
		return []ledger.Operation{{Transfer: line.NewTransfer(t.network.Custody)}}
	}
}

// NewTransfer returns the ledger transfer of l's asset, amount and memo to recipient.
func (l *Line) NewTransfer(recipient ledger.Address) *ledger.Transfer {
	return &ledger.Transfer{To: recipient, Coin: defaultSymbols.formatAsset(l.Asset), Amount: l.Amount, Memo: l.Memo}
}

// appendPriceFeeds includes the operators that asked to leave, because they may still be signers.
func (t *Translator) appendPriceFeeds(requests []Request, line *Line) []Request {
	if int(line.Market) < len(t.prices) {
		t.prices[line.Market] = line.Price
	} else {
		t.listedPrices[line.Market] = line.Price
	}
	feed := protocol.WrapOperations(t.BuildPriceFeeds()...)
	for _, sender := range t.operators {
		if t.IsNodeDown == nil || !t.IsNodeDown(sender.node) {
			requests = append(requests, newRequest(sender.owner, feed))
		}
	}
	return requests
}

// BuildPriceFeeds returns the operations that report the prices of the lines so far.
func (t *Translator) BuildPriceFeeds() []protocol.Operation {
	feeds := []protocol.Operation{protocol.PriceFeed{Prices: t.prices}}
	var listed protocol.ListedPriceFeed
	for _, market := range slices.Sorted(maps.Keys(t.listedPrices)) {
		listed.Prices = append(listed.Prices, protocol.MarketPrice{Market: market, Price: t.listedPrices[market]})
	}
	if len(listed.Prices) > 0 {
		feeds = append(feeds, listed)
	}
	return feeds
}

// appendBond also approves the new total, and registers the key of a node that is new or that has left.
func (t *Translator) appendBond(requests []Request, line *Line) []Request {
	owner, bond := t.network.OwnerKey(line.Node), protocol.Bond{Amount: line.Amount}
	candidate := t.findOperator(line.Node)
	isValid := line.Amount > 0 && line.Amount <= t.network.ownerFunds
	if !isValid {
		return append(requests, newRequest(owner, protocol.WrapOperations(bond)))
	}
	isJoining := candidate == nil || candidate.hasLeft
	if candidate == nil {
		candidate = &operator{node: line.Node, owner: owner, signingKey: t.network.SigningKey(line.Node)}
		t.operators = append(t.operators, candidate)
	}
	candidate.bond = min(candidate.bond+line.Amount, protocol.AmountMax)
	candidate.bondHeight = line.Block
	candidate.hasLeft = false
	candidate.isJoining = isJoining
	operations := []protocol.Operation{bond}
	if isJoining {
		operations = append(operations, protocol.NewSetSigningKey(t.network.ChainID, owner.Address(), candidate.signingKey))
	}
	return t.appendApprovals(append(requests, newRequest(owner, protocol.WrapOperations(operations...))), candidate)
}

func (t *Translator) appendApprovals(requests []Request, candidate *operator) []Request {
	approvals := []protocol.Operation{protocol.ApproveBond{Owner: candidate.owner.Address(), Bond: candidate.bond}}
	// A chain that starts under rules version 1 may or may not have been upgraded by now.
	if t.network.Exchange.Parameters[protocol.RulesVersion] == 1 {
		approvals = append(approvals, protocol.Approve{Candidate: candidate.owner.Address()})
	}
	operations := protocol.WrapOperations(approvals...)
	for _, sender := range t.operators {
		if sender != candidate || !candidate.isJoining {
			requests = append(requests, newRequest(sender.owner, operations))
		}
	}
	return requests
}

// ListKeyReplacements returns the replace_key line of each distinct node of a lose_key line.
func (l *Line) ListKeyReplacements() (replacements []Line) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(l.Nodes))) {
		replacements = append(replacements, Line{Block: l.Block, Op: OpReplaceKey, Node: node})
	}
	return replacements
}

// buildKeyReplacement also sends the new key one base unit, which creates its ledger account. If the genesis names the
// owners, it makes the key a substitute too.
func (t *Translator) buildKeyReplacement(line *Line) Request {
	owner, key := t.network.OwnerKey(line.Node), t.network.DeriveReplacementKey(line)
	if existing := t.findOperator(line.Node); existing != nil {
		existing.signingKey = key
	}
	operations := protocol.WrapOperations(protocol.NewSetSigningKey(t.network.ChainID, owner.Address(), key))
	if t.network.Exchange.Parameters.GetRules().NamesOwners {
		operations = append(operations, ledger.Operation{
			Substitute: ledger.NewSetSubstituteKey(t.network.ChainID, t.network.Custody, owner.Address(), key),
		})
	}
	funding := ledger.Transfer{To: key.Address(), Coin: catalog.Assets[0].Symbol, Amount: 1}
	return newRequest(owner, append(operations, ledger.Operation{Transfer: &funding}))
}

func (t *Translator) findOperator(node int) *operator {
	for _, entry := range t.operators {
		if entry.owner == t.network.OwnerKey(node) {
			return entry
		}
	}
	return nil
}

func newRequest(key *ledger.PrivateKey, operations []ledger.Operation) Request {
	return Request{Key: key, Sender: key.Address(), Operations: operations}
}
