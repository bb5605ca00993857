package admin

import (
	"cmp"
	"errors"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// completeSignersV1 fills in the fields that a node without rules version 2 does not send.
func completeSignersV1(signers *api.Signers) {
	signers.Elected = cmp.Or(signers.Elected, signers.Active)
	for index := range signers.Operators {
		operator := &signers.Operators[index]
		operator.ElectedWeight = cmp.Or(operator.ElectedWeight, operator.Weight)
	}
}

// adaptToV1 returns the form of operation that a chain under rules version 1 accepts.
func (g *Governance) adaptToV1(operation protocol.Operation) (protocol.Operation, error) {
	switch operation := operation.(type) {
	case protocol.ApproveBond:
		return protocol.Approve{Candidate: operation.Owner, Revoke: operation.Bond == 0}, nil
	case protocol.Vote:
		if operation.Parameter < g.parameters.CountDefined() {
			return operation, nil
		}
	}
	return nil, errVersion2Required
}

var errVersion2Required = errors.New("the request needs rules version 2, and the chain is on version 1")
