package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const diagnosisInterval = 250 * time.Millisecond

// Finding is one reason why a node does not sign or is not elected, and what to do about it.
type Finding struct {
	Code    string `json:"code"`
	Problem string `json:"problem"`
	Action  string `json:"action"`
}

// Diagnosis is the state of a node and of an operator. It has no findings if the operator is an
// elected, healthy signer.
type Diagnosis struct {
	Node *api.Status `json:"node"`
	// Operator is nil if the operator is not registered or the node cannot tell.
	Operator *api.Operator `json:"operator,omitempty"`
	Findings []Finding     `json:"findings"`
	// asOf is the block that Operator reflects.
	asOf api.AsOf
}

// nodeLagMsMax is how far a node may be behind the ledger without a finding.
const nodeLagMsMax = 6 * ledger.SecondMs

// Diagnose examines the operator whose owner key or signing key has the given address. The zero
// address selects the signing key of the answering node.
func Diagnose(ctx context.Context, nodes *client.Client, address ledger.Address) (*Diagnosis, error) {
	status, err := nodes.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	d := &Diagnosis{Node: status, Findings: []Finding{}}
	d.examineNode()
	if status.State != api.StateLive {
		return d, nil
	}
	address = cmp.Or(address, status.SigningKey.Address())
	lookup, err := nodes.LookupOperator(ctx, address)
	if client.IsNotFound(err) {
		d.addFinding("not_registered", fmt.Sprintf("No operator has %s as its owner or signing key.", address),
			"Run `kaldera operator key-proof`, "+
				"then `kaldera operator bond` as a new operator or `replace-key` as an existing one.")
		return d, nil
	} else if err != nil {
		return nil, err
	}
	d.Operator, d.asOf = &lookup.Operator, lookup.AsOf
	// A node that is cut off from the ledger still serves its last state, so this error is a finding.
	signingAccount, err := nodes.GetLedgerAccount(ctx, d.Operator.SigningKey.Address())
	if err != nil {
		d.addFinding("ledger_unavailable", fmt.Sprintf("The node cannot read the ledger: %v.", err),
			"Check ledger.urls in node.toml.")
	}
	d.examineKey(address, err != nil || signingAccount.Exists)
	d.examineStanding()
	d.examineHealth()
	set, err := nodes.GetSigners(ctx)
	if err != nil {
		return nil, err
	}
	if err := d.examinePeers(ctx, nodes, set); err != nil {
		return nil, err
	}
	return d, d.examineThreshold(set)
}

// WaitForStanding repeats Diagnose until the operator has the given standing, and for a signer also
// no findings, both at the head and in a final block. It passes the first finding of every other attempt to report.
func WaitForStanding(
	ctx context.Context, nodes *client.Client, address ledger.Address, standing registry.OperatorStatus, report func(problem string),
) (*Diagnosis, error) {
	var firstSeen api.AsOf
	for {
		d, err := Diagnose(ctx, nodes, address)
		isFinal := false
		if err == nil && d.hasStanding(standing) {
			isFinal, err = trackFinality(ctx, nodes, &firstSeen, d.asOf)
		} else {
			firstSeen = api.AsOf{}
		}
		switch {
		case errors.Is(err, client.ErrUnavailable):
			report(err.Error())
		case err != nil:
			return nil, err
		case isFinal && standing == registry.StatusSigner && d.Operator.SeatedKey.IsZero():
			return nil, errors.New("the node reports no seated_key, so a previous signing key may still have the seat; upgrade it or ask another node")
		case isFinal:
			d.confirmDeparture()
			return d, nil
		case d.hasStanding(standing):
			report(fmt.Sprintf("Waiting until block %d is final.", firstSeen.Height))
		case len(d.Findings) == 0:
			report("The operator is still a signer.")
		case d.Node.State == api.StateHalted:
			return nil, errors.New(d.Findings[0].Problem)
		default:
			report(d.Findings[0].Problem)
		}
		if !wait.Sleep(ctx, diagnosisInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

// trackFinality reports whether block firstSeen is final. It sets firstSeen to current if it is zero or a fork has replaced it.
func trackFinality(ctx context.Context, nodes *client.Client, firstSeen *api.AsOf, current api.AsOf) (isFinal bool, err error) {
	*firstSeen = cmp.Or(*firstSeen, current)
	if current.FinalHeight < firstSeen.Height {
		return false, nil
	}
	block, err := nodes.GetBlock(ctx, firstSeen.Height)
	if err != nil {
		return false, err
	}
	if block.BlockHash != firstSeen.BlockHash {
		*firstSeen = current
		return false, nil
	}
	return block.Final, nil
}

// confirmDeparture rewrites the unbonding finding once no fork can undo that standing.
func (d *Diagnosis) confirmDeparture() {
	for index := range d.Findings {
		if finding := &d.Findings[index]; finding.Code == string(registry.StatusUnbonding) {
			finding.Action = fmt.Sprintf("The node can be stopped. The bond returns in block %d.", d.Operator.BondReleaseHeight)
		}
	}
}

func (d *Diagnosis) hasStanding(standing registry.OperatorStatus) bool {
	return d.Operator != nil && d.Operator.Standing.Code == string(standing) &&
		(standing != registry.StatusSigner || len(d.Findings) == 0)
}

func (d *Diagnosis) addFinding(code, problem, action string) {
	d.Findings = append(d.Findings, Finding{Code: code, Problem: problem, Action: action})
}

func (d *Diagnosis) examineNode() {
	intervalMs := *cmp.Or(d.Node.BlockIntervalMs, new(uint64))
	switch node := d.Node; {
	case node.State == api.StateHalted:
		d.addFinding("halted", fmt.Sprintf("The node halted at block %d: %s.", node.Height, node.Detail),
			"Follow docs/runbook.md.")
	case node.State == api.StateSyncing:
		d.addFinding("syncing", fmt.Sprintf("The node is at block %d and does not sign yet: %s.", node.Height, node.Detail),
			"Wait. If the height does not rise, check ledger.urls in node.toml and the node's log.")
	case node.LedgerHeight > node.Height+ledger.CountBlocks(nodeLagMsMax, intervalMs):
		d.addFinding("behind", fmt.Sprintf("The node is %d blocks behind the ledger.", node.LedgerHeight-node.Height),
			lagAction)
	}
}

func (d *Diagnosis) examineKey(address ledger.Address, hasLedgerAccount bool) {
	signingAddress := d.Operator.SigningKey.Address()
	if address != d.Operator.Owner && address != signingAddress {
		d.addFinding("key_replaced", fmt.Sprintf("The owner has replaced this signing key by %s.", d.Operator.SigningKey),
			"Set key_file in node.toml to the new key, list the old one in previous_key_files and restart the node.")
	}
	substituteKey := d.Operator.SubstituteKey
	if seatedKey := d.Operator.SeatedKey; !seatedKey.IsZero() && seatedKey != d.Operator.SigningKey {
		problem := fmt.Sprintf("The previous signing key %s still has the seat, or a sealed rotation gives it the seat.", seatedKey)
		action := "Keep the previous key, unless it is lost, in previous_key_files until `kaldera operator status --until signer` returns."
		if substituteKey == d.Operator.SigningKey {
			problem += " The new key is its substitute."
		} else {
			action += " If it is lost and the rules have version 5 or higher, repeat `kaldera operator replace-key` to make the new key its substitute."
		}
		d.addFinding("key_not_seated", problem, action)
	}
	if !substituteKey.IsZero() && substituteKey != d.Operator.SigningKey {
		d.addFinding("other_substitute", fmt.Sprintf("The substitute key %s can sign for the seat, but is not the signing key.", substituteKey),
			"Run `kaldera operator replace-key` with the proof of the key that the node uses. If you did not name that substitute, the owner key is exposed.")
	}
	if !hasLedgerAccount && !d.Operator.SigningKey.IsZero() {
		d.addFinding("no_ledger_account", "The signing key has no ledger account, so the ledger refuses its heartbeats.",
			fmt.Sprintf("Pay any amount of a coin to %s with `kaldera transfer`.", signingAddress))
	}
}

func (d *Diagnosis) examineStanding() {
	operator, action := d.Operator, "Keep the node running."
	switch registry.OperatorStatus(operator.Standing.Code) {
	case registry.StatusSigner:
		return
	case registry.StatusSuspended:
		action = fmt.Sprintf("Keep the node running and on time. It returns by itself, from block %d on.", operator.ReturnHeight)
	case registry.StatusReleased:
		action = "`kaldera genesis export` carries the tokens to a successor."
	case registry.StatusUnbonding:
		action = fmt.Sprintf("Keep the node running until `kaldera operator status --until unbonding` returns. The bond returns in block %d.",
			operator.BondReleaseHeight)
	case registry.StatusBondBelowMinimum:
		action = "Run `kaldera operator bond`; `kaldera operator list` shows bond_min."
	case registry.StatusNoSigningKey:
		action = "Run `kaldera operator key-proof`, then `kaldera operator replace-key`."
	case registry.StatusAwaitingApproval:
		action = fmt.Sprintf("A weight of %s approves so far. Ask the signers' owners to run `kaldera operator approve %s`.",
			cmp.Or(operator.ApprovalWeight, "0"), operator.Owner)
	}
	d.addFinding(operator.Standing.Code, operator.Standing.Explanation, action)
}

func (d *Diagnosis) examineThreshold(set *api.Signers) error {
	decimals := protocol.CountDecimals(set.Active.Threshold)
	threshold, thresholdErr := protocol.ParseAmount(set.Active.Threshold, decimals)
	healthyWeight, weightErr := protocol.ParseAmount(set.HealthyWeight, decimals)
	if healthyWeight < threshold {
		d.addFinding("below_threshold",
			fmt.Sprintf("The healthy weight %s is below the threshold %s, so payouts and rotations are delayed.",
				set.HealthyWeight,
				set.Active.Threshold),
			"Contact the operators that `kaldera operator list` shows as not healthy.")
	}
	return errors.Join(thresholdErr, weightErr)
}

const lagAction = "Check the node's CPU load and its connection to the ledger."

func (d *Diagnosis) examineHealth() {
	operator := d.Operator
	if operator.SigningKey.IsZero() || d.hasStanding(registry.StatusUnbonding) {
		return
	}
	switch operator.Health {
	case registry.Silent.String():
		d.addFinding(operator.Health, fmt.Sprintf("The signing key has sent no heartbeat since block %d.", operator.HeartbeatHeight),
			"Run the node with this signing key, and allow it one heartbeat interval.")
	case registry.Lagging.String():
		d.addFinding(operator.Health, fmt.Sprintf("The last heartbeat was %d blocks behind.", operator.LagBlocks), lagAction)
	}
	if operator.SignedTheft {
		d.addFinding("signed_theft", "A key of the operator's seat signed a theft from custody.", "Follow docs/runbook.md.")
	}
	if operator.Health == registry.Diverged.String() || operator.HashAgreement == api.HashDiffers {
		d.addFinding(registry.Diverged.String(), "The operator reported a state hash that differs from this node's.",
			"Follow docs/runbook.md.")
	}
}

func (d *Diagnosis) examinePeers(ctx context.Context, nodes *client.Client, set *api.Signers) error {
	problem := "The operator's node is not a peer of the answering node."
	switch {
	case !d.Operator.IsSigner || set.Active.SignerCount == 1:
		return nil
	case d.Node.PeerCount == 0:
		problem = "The node has no peers."
	case d.Operator.Connected:
		return nil
	}
	// A node whose key is no operator's, such as a gateway, is not expected to have peers.
	if _, err := nodes.LookupOperator(ctx, d.Node.SigningKey.Address()); client.IsNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	d.addFinding("disconnected", problem, fmt.Sprintf("Check that the node can dial out and that others can reach %s.", d.Operator.Endpoint))
	return nil
}
