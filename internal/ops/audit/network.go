package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// Network says what AuditNetwork audits. Only LedgerURL is required.
type Network struct {
	LedgerURL string
	// NodeURLs lists the nodes whose attestations are compared.
	NodeURLs []string
	// Genesis, if nil, comes from the ledger's attachment or else from the first node that answers.
	Genesis *protocol.Genesis
	// Conditions gets its forks, holds and custody priority from the ledger.
	Conditions Conditions
	// Transfers receives every transfer of the final chain as JSON Lines.
	Transfers io.Writer
	// OnProgress is called after each block.
	OnProgress func(height, finalHeight uint64)
}

// networkAudit is one run of AuditNetwork.
type networkAudit struct {
	Network
	ledger *ledgerhttp.Client
	// nodes is nil without NodeURLs.
	nodes   *client.Client
	details ledgerapi.Details
	auditor *Auditor
}

// AuditNetwork audits a running network up to the block that is final when it starts. An error means
// that the audit could not be completed; violations are in the report.
func AuditNetwork(ctx context.Context, network Network) (*Report, error) { //nolint:revive // Audit is the verb here.
	run, err := startNetworkAudit(ctx, network)
	if err != nil {
		return nil, err
	}
	if err := run.replayFinalBlocks(ctx); err != nil {
		return nil, err
	}
	if err := run.checkCustodyAccounts(ctx); err != nil {
		return nil, err
	}
	unavailableNodes := run.auditor.compareNodes(ctx, run.NodeURLs)
	if err := run.fetchConditions(ctx); err != nil {
		return nil, err
	}
	report := run.auditor.BuildReport(run.Conditions)
	report.Evidence.P5.UnavailableNodes = unavailableNodes
	return report, nil
}

func startNetworkAudit(ctx context.Context, network Network) (run *networkAudit, err error) {
	run = &networkAudit{Network: network}
	if run.ledger, err = ledgerhttp.NewClient(run.LedgerURL); err != nil {
		return nil, err
	}
	if len(run.NodeURLs) > 0 {
		if run.nodes, err = client.New(run.NodeURLs...); err != nil {
			return nil, err
		}
	}
	if run.details, err = run.ledger.GetDetails(ctx); err != nil {
		return nil, err
	}
	if run.Genesis == nil {
		if run.Genesis, err = run.fetchGenesis(ctx); err != nil {
			return nil, fmt.Errorf("get the exchange's genesis: %w", err)
		}
	}
	if run.Genesis.ChainID != run.details.ChainID || run.Genesis.ProducerKey != run.details.ProducerKey {
		return nil, fmt.Errorf("the genesis is for chain %q with producer %s, but the ledger is chain %q with producer %s",
			run.Genesis.ChainID, run.Genesis.ProducerKey, run.details.ChainID, run.details.ProducerKey)
	}
	run.auditor, err = New(run.Genesis)
	return run, err
}

func (n *networkAudit) fetchGenesis(ctx context.Context) (*protocol.Genesis, error) {
	if n.details.HasAttachment {
		attachment, err := n.ledger.GetAttachment(ctx)
		if err != nil {
			return nil, err
		}
		return protocol.DecodeGenesis(attachment)
	}
	if n.nodes == nil {
		return nil, errors.New("the ledger does not serve it; pass --genesis FILE or --node URL")
	}
	return n.nodes.GetGenesis(ctx)
}

func (n *networkAudit) replayFinalBlocks(ctx context.Context) error {
	firstHeight, finalHeight := n.Genesis.Start.Height+1, ledger.ComputeFinalHeight(n.details.Head.Height)
	if finalHeight < n.Genesis.Start.Height {
		return fmt.Errorf("the genesis starts at block %d, but the ledger's final height is %d",
			n.Genesis.Start.Height, finalHeight)
	}
	var transfers *transferWriter
	if n.Transfers != nil {
		firstHeight, transfers = 1, newTransferWriter(n.Transfers, n.details)
	}
	verifier := n.auditor.chain.Verifier()
	verifyBlocks := func(ctx context.Context, queue *pipeline.Queue[*replay.VerifiedBlock]) error {
		return n.ledger.FollowBlockRange(ctx, firstHeight, finalHeight, func(_ *ledger.Header, encoded []byte) error {
			verified, err := verifier.VerifyBlock(encoded)
			if err != nil {
				return err
			}
			return queue.Push(ctx, verified)
		})
	}
	return pipeline.Run(ctx, verifyBlocks, func(verified *replay.VerifiedBlock) (err error) {
		block := verified.Source()
		if block.Height > n.Genesis.Start.Height {
			err = n.auditor.applyVerifiedBlock(verified)
		}
		if err == nil && transfers != nil {
			err = transfers.writeBlock(block)
		}
		if n.OnProgress != nil {
			n.OnProgress(block.Height, finalHeight)
		}
		return err
	})
}

// checkCustodyAccounts checks the ledger's record of custody at the start block and at the final block.
func (n *networkAudit) checkCustodyAccounts(ctx context.Context) error {
	for _, height := range slices.Compact([]uint64{n.Genesis.Start.Height, n.auditor.getHead().Height}) {
		account, err := n.ledger.GetAccountAt(ctx, n.Genesis.Custody.Address, height)
		if err != nil && !errors.Is(err, ledgerhttp.ErrNotFound) {
			return fmt.Errorf("get the custody account at height %d: %w", height, err)
		}
		account.Height = height // An account that was not found has no multisig authority, which is a violation.
		n.auditor.CheckCustodyAccount(account)
	}
	return nil
}

func (n *networkAudit) fetchConditions(ctx context.Context) (err error) {
	n.Conditions.LacksCustodyPriority = !slices.Contains(n.details.PriorityAccounts, n.Genesis.Custody.Address)
	if n.Conditions.Forks, err = n.ledger.ListForks(ctx); err != nil {
		return err
	}
	n.Conditions.Holds, err = n.ledger.ListHolds(ctx)
	return err
}
