package protocol

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// ApproveBond (sent by a signer's owner) approves the operator with that owner for a total bond of at
// most Bond. It replaces the sender's earlier approval of that operator; a Bond of 0 revokes it.
// Like Expel, it expires after BallotLifetimeMs, or when another approval or expulsion passes.
type ApproveBond struct {
	Owner ledger.Address
	Bond  uint64
}

// Expel (sent by a signer's owner) gives or revokes its support for unseating the operator with that owner.
type Expel struct {
	Owner  ledger.Address
	Revoke bool
}

// MarketRules are the settings of a market that a vote can change. The sizes are as in Market.
type MarketRules struct {
	IsHalted      bool
	TickSize      uint64
	LotSize       uint64
	OrderValueMin uint64
}

// MarketVote (sent by a signer's owner) supports a change of Market from block ActivationHeight on. Its subject
// is the market's halt if all sizes in Rules are 0. Otherwise it is the sizes, and Rules.IsHalted must be false.
// It passes like a Vote, and replaces the owner's earlier vote on the same subject.
//
// Under rules version 2 every vote needs sizes, and sets all of Rules.
type MarketVote struct {
	Market           MarketID
	Rules            MarketRules
	ActivationHeight uint64
}

// NewHaltVote returns the vote to halt or to resume market.
func NewHaltVote(market MarketID, isHalted bool, activationHeight uint64) MarketVote {
	return MarketVote{Market: market, Rules: MarketRules{IsHalted: isHalted}, ActivationHeight: activationHeight}
}

// IsHaltVote reports whether o is a result of NewHaltVote.
func (o MarketVote) IsHaltVote() bool { return o.Rules == MarketRules{IsHalted: o.Rules.IsHalted} }

// AnnounceSupport (sent by a signing key) reports the newest rules version that the node implements.
// RulesVersion 0 withholds support for a scheduled version. Rules version 1 rejects it without effect.
type AnnounceSupport struct{ RulesVersion uint64 }

func (o ApproveBond) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(append(buffer, kindApproveBond), o.Owner[:]...), o.Bond)
}

func (o Expel) appendTo(buffer []byte) []byte {
	return codec.AppendBool(append(append(buffer, kindExpel), o.Owner[:]...), o.Revoke)
}

// AppendTo appends the encoding of r to buffer.
func (r MarketRules) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.IsHalted), r.TickSize)
	return codec.AppendUint(codec.AppendUint(buffer, r.LotSize), r.OrderValueMin)
}

// ReadMarketRules reads the result of MarketRules.AppendTo.
func ReadMarketRules(reader *codec.Reader) MarketRules {
	return MarketRules{
		IsHalted: reader.ReadBool(), TickSize: reader.ReadUint(), LotSize: reader.ReadUint(), OrderValueMin: reader.ReadUint(),
	}
}

func (o MarketVote) appendTo(buffer []byte) []byte {
	return codec.AppendUint(o.Rules.AppendTo(append(buffer, kindMarketVote, byte(o.Market))), o.ActivationHeight)
}

func (o AnnounceSupport) appendTo(buffer []byte) []byte {
	return codec.AppendUint(append(buffer, kindAnnounceSupport), o.RulesVersion)
}
