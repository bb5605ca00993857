package server

import (
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

// agreementIntervalsMax is the number of heartbeat intervals after which an attestation says nothing about the current state.
const agreementIntervalsMax = 2

// signersView is the operators at one block, with the evidence about them that the node has.
type signersView struct {
	render.Renderer
	asOf    api.AsOf
	signers *registry.Registry
	theft   *api.Theft
	node    NodeStatus
}

func (s *Server) readSigners(minHeight uint64) (*signersView, error) {
	var theft *event.Theft
	signers, asOf, err := readState(s, minHeight, func(state *exchange.State) *registry.Registry {
		theft = state.Theft()
		return state.Signers()
	})
	return &signersView{s.newRenderer(asOf), asOf, signers, renderTheft(theft, asOf), s.getNodeStatus()}, err
}

// readTheft returns nil if there is none. The state has it from its block on, before the node halts.
func (s *Server) readTheft() (*api.Theft, error) {
	theft, asOf, err := readState(s, 0, (*exchange.State).Theft)
	return renderTheft(theft, asOf), err
}

func renderTheft(theft *event.Theft, asOf api.AsOf) *api.Theft {
	if theft == nil {
		return nil
	}
	inclusion := api.Inclusion{Height: theft.Height, Final: theft.Height <= asOf.FinalHeight, TransactionID: theft.TransactionID}
	return &api.Theft{Inclusion: inclusion, Signers: theft.Signers}
}

// renderOperator lets a false hash from any source outrank an agreement, and keeps it however old it is.
func (v *signersView) renderOperator(operator *registry.Operator) api.Operator {
	rendered, peer := v.RenderOperator(v.signers, operator), v.node.Peers[operator.SigningKey]
	if operator.SigningKey == v.node.SigningKey && !v.node.SigningKey.IsZero() {
		peer = PeerStatus{Connected: true, AttestedHeight: v.node.Final.Height, Agrees: true}
	}
	rendered.Connected, rendered.AttestedHeight = peer.Connected, peer.AttestedHeight
	rendered.SignedTheft = v.theft != nil && slices.Contains(v.theft.Signers, operator.Owner)
	heartbeat := operator.GetSeatRecord(v.signers.Active())
	if heartbeat.ReportedHealth != registry.Diverged {
		heartbeat = &operator.HeartbeatRecord
	}
	ageBlocksMax := agreementIntervalsMax * v.signers.Parameters()[protocol.HeartbeatIntervalBlocks]
	switch halt := v.node.Halt; {
	case halt != nil && len(halt.Attestations) > 0 && slices.Contains(halt.Signers, operator.Owner):
		rendered.HashAgreement, rendered.AttestedHeight = api.HashDiffers, halt.Height
	case heartbeat.ReportedHealth == registry.Diverged:
		rendered.HashAgreement, rendered.AttestedHeight = api.HashDiffers, heartbeat.HeartbeatHeight
	case peer.AttestedHeight == 0:
	case !peer.Agrees:
		rendered.HashAgreement = api.HashDiffers
	case peer.AttestedHeight+ageBlocksMax >= v.asOf.Height:
		rendered.HashAgreement = api.HashAgrees
	}
	return rendered
}
