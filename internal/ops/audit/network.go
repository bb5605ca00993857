package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// saveIntervalBlocks bounds the work that a crash loses to a few minutes.
const saveIntervalBlocks = 64 * retainedBlocks

// Network says what AuditNetwork audits. Only LedgerURL is required.
type Network struct {
	LedgerURL string
	// NodeURLs lists the nodes whose attestations are compared.
	NodeURLs []string
	// Genesis, if nil, comes from the ledger's attachment or else from the first node that answers.
	Genesis *protocol.Genesis
	// Conditions gets its forks, holds and custody priority from the ledger.
	Conditions Conditions
	// EVMEndpoint is required on an EVM chain, where LedgerURL is a deriver. The tokens' logs come from it.
	EVMEndpoint *evmrpc.Client
	// Transfers receives every transfer of the final chain as JSON Lines.
	Transfers io.Writer
	// StatePath, unless empty, is the file from which the audit resumes if it exists, and to which it is saved.
	StatePath string
	// KeepsAllRecords makes Report.Payouts and Report.Blocks complete. Memory then grows with the chain.
	KeepsAllRecords bool
	// Archive defaults to the one that the ledger passes on. It needs no trust, and only saves time.
	Archive archive.Store
	// WorkerCount bounds the ranges that are audited at once, each with its own copy of the state. The default is
	// GOMAXPROCS, or as many as fit into 8 GiB.
	WorkerCount int
	// OnProgress is called after each block. height counts the blocks of all ranges.
	OnProgress func(height, finalHeight uint64)
	// OnRefusal is called with each file of the archive that the audit does without.
	OnRefusal func(error)
}

// networkAudit is one run of AuditNetwork.
type networkAudit struct {
	Network
	ledger ledgerapi.Client
	// nodes is nil without NodeURLs.
	nodes   *client.Client
	details ledgerapi.Details
	auditor *Auditor
	// finalHeight is the last block of the audit.
	finalHeight uint64
	// tokenLogs is nil on the simulated ledger.
	tokenLogs *tokenLogCheck
	// archivedEnd is the result of findArchivedEnd.
	archivedEnd uint64
	// callbackMutex serializes the callbacks, and guards progressHeight.
	callbackMutex  sync.Mutex
	progressHeight uint64
}

// AuditNetwork audits a running network up to the block that is final when it starts. An error means
// that the audit could not be completed; violations are in the report.
func AuditNetwork(ctx context.Context, network Network) (*Report, error) { //nolint:revive // Audit is the verb here.
	run, err := startNetworkAudit(ctx, network)
	if err != nil {
		return nil, err
	}
	if err := run.fetchConditions(ctx); err != nil {
		return nil, err
	}
	if err := run.openAuditor(ctx); err != nil {
		return nil, err
	}
	nodeHashes := run.fetchNodeHashes(ctx)
	// A node that is far behind needs hashes that the saved state has forgotten. A new auditor has forgotten none.
	for !run.auditor.pinCheckpoints(nodeHashes) {
		if err := run.createAuditor(ctx); err != nil {
			return nil, err
		}
	}
	if run.Genesis.EVM != nil {
		run.tokenLogs = newTokenLogCheck(run.auditor, run.EVMEndpoint)
	}
	// A replay that is interrupted is saved too, so that the next audit continues it.
	if err := errors.Join(run.replayFinalBlocks(ctx), run.saveState(ctx)); err != nil {
		return nil, err
	}
	if run.auditor.getHead().Height > run.Genesis.Start.Height {
		if err := run.checkCustodyAccount(ctx); err != nil {
			return nil, err
		}
	}
	unavailableNodes := run.auditor.compareNodes(nodeHashes)
	report := run.auditor.BuildReport(run.Conditions)
	report.Evidence.P5.UnavailableNodes = unavailableNodes
	return report, nil
}

func startNetworkAudit(ctx context.Context, network Network) (run *networkAudit, err error) {
	run = &networkAudit{Network: network}
	run.ledger, err = ledgerhttp.NewClient(run.LedgerURL)
	if err != nil {
		return nil, err
	}
	if run.Archive == nil {
		run.Archive = archive.NewLedgerStore(run.LedgerURL)
	}
	if len(run.NodeURLs) > 0 {
		run.nodes, err = client.New(run.NodeURLs...)
		if err != nil {
			return nil, err
		}
	}
	run.details, err = run.ledger.GetDetails(ctx)
	if err != nil {
		return nil, err
	}
	if run.Genesis == nil {
		run.Genesis, err = run.fetchGenesis(ctx)
		if err != nil {
			return nil, fmt.Errorf("get the exchange's genesis: %w", err)
		}
	}
	run.finalHeight = ledger.ComputeFinalHeight(run.details.Head.Height)
	if err := run.connectEVM(ctx); err != nil {
		return nil, err
	}
	if run.Genesis.ChainID != run.details.ChainID || run.Genesis.ProducerKey != run.details.ProducerKey {
		return nil, fmt.Errorf("the genesis is for chain %q with producer %s, but the ledger is chain %q with producer %s",
			run.Genesis.ChainID, run.Genesis.ProducerKey, run.details.ChainID, run.details.ProducerKey)
	}
	return run, nil
}

// openAuditor loads the saved state if there is a current one, and otherwise starts at the genesis.
func (n *networkAudit) openAuditor(ctx context.Context) error {
	file, err := os.Open(n.StatePath)
	if n.StatePath == "" || errors.Is(err, os.ErrNotExist) {
		return n.createAuditor(ctx)
	}
	if err == nil {
		defer file.Close()
		n.auditor, err = decodeState(n.Genesis, file)
	}
	if errors.Is(err, errOutdatedState) {
		return n.createAuditor(ctx)
	}
	if err == nil {
		err = n.auditor.checkDeclarations(n.Conditions)
	}
	if err != nil {
		return fmt.Errorf("resume from %s: %w; name a new file to audit from the start block", n.StatePath, err)
	}
	return nil
}

// createAuditor also saves the first state, so that an unusable StatePath fails before the replay.
func (n *networkAudit) createAuditor(ctx context.Context) (err error) {
	n.auditor, err = New(n.Genesis)
	if err != nil {
		return err
	}
	if n.finalHeight < n.Genesis.Start.Height {
		return fmt.Errorf("the genesis starts at block %d, but the ledger's final height is %d",
			n.Genesis.Start.Height, n.finalHeight)
	}
	if err := n.checkCustodyAccount(ctx); err != nil {
		return err
	}
	return n.saveState(ctx)
}

// saveState first compares the tokens' logs, because a resumed audit does not check the earlier blocks again.
func (n *networkAudit) saveState(ctx context.Context) error {
	if err := n.tokenLogs.compareLogs(ctx); err != nil || n.StatePath == "" {
		return err
	}
	return fileio.SaveStream(n.StatePath, 0o644, n.auditor.encodeState)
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
	savedHeight, finalHeight := n.auditor.getHead().Height, n.finalHeight
	if finalHeight < savedHeight {
		return fmt.Errorf("%s is at block %d, but the ledger's final height is %d", n.StatePath, savedHeight, finalHeight)
	}
	if n.Genesis.EVM == nil { // An EVM chain has no archive.
		n.archivedEnd, n.progressHeight = n.findArchivedEnd(ctx), savedHeight
		if err := n.auditRanges(ctx); err != nil {
			return err
		}
	}
	savedHeight = n.auditor.getHead().Height
	firstHeight := savedHeight + 1
	var transfers *transferWriter
	if n.Transfers != nil {
		if firstHeight = 1; n.Genesis.EVM != nil {
			firstHeight = n.Genesis.Start.Height + 1
		}
		transfers = newTransferWriter(n.Transfers, n.details)
	}
	verifier := n.auditor.chain.Verifier()
	n.progressHeight = firstHeight - 1
	verifyBlocks := func(ctx context.Context, queue *pipeline.Queue[*replay.VerifiedBlock]) error {
		return n.readBlocks(ctx, verifier, firstHeight, finalHeight, func(verified *replay.VerifiedBlock) error { return queue.Push(ctx, verified) })
	}
	return pipeline.Run(ctx, verifyBlocks, func(verified *replay.VerifiedBlock) error {
		block := verified.Source()
		if block.Height > savedHeight {
			if err := n.auditBlock(ctx, verified); err != nil {
				return err
			}
		}
		n.reportProgress()
		if transfers == nil {
			return nil
		}
		return transfers.writeBlock(block)
	})
}

func (n *networkAudit) auditBlock(ctx context.Context, verified *replay.VerifiedBlock) error {
	if err := n.auditor.applyVerifiedBlock(verified); err != nil {
		return err
	}
	if n.tokenLogs.isDue() {
		if err := n.tokenLogs.compareLogs(ctx); err != nil {
			return err
		}
	}
	if !n.KeepsAllRecords {
		n.auditor.compactHistory(n.Conditions)
	}
	if verified.Source().Height%saveIntervalBlocks != 0 {
		return nil
	}
	return n.saveState(ctx)
}

// checkCustodyAccount checks the ledger's record of custody at the latest audited block.
func (n *networkAudit) checkCustodyAccount(ctx context.Context) error {
	height := n.auditor.getHead().Height
	account, err := n.ledger.GetAccountAt(ctx, n.Genesis.Custody.Address, height)
	// A ledger prunes the records of a custody account without priority. A wrong start would still show at the final height.
	if errors.Is(err, ledgerapi.ErrPruned) && height < n.finalHeight {
		return nil
	}
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		return fmt.Errorf("get the custody account at height %d: %w", height, err)
	}
	account.Height = height // An account that was not found has no multisig authority, which is a violation.
	n.auditor.CheckCustodyAccount(account)
	return nil
}

func (n *networkAudit) fetchConditions(ctx context.Context) (err error) {
	// details.Custody applies only to the head: --witness may have given the priority after the audited blocks.
	n.Conditions.LacksCustodyPriority = !slices.Contains(n.details.PriorityAccounts, n.Genesis.Custody.Address) ||
		(n.details.Custody == n.Genesis.Custody.Address && len(n.details.Claimants) > 0)
	if n.Genesis.EVM != nil { // Observers see different reorgs, so a deriver lists none.
		return nil
	}
	if holder := n.details.Custody; holder != n.Genesis.Custody.Address && slices.Contains(n.details.PriorityAccounts, holder) {
		// A predecessor never regains the role by itself, so one that holds it at the head has never yielded it.
		_, err := n.ledger.GetAccountAt(ctx, holder, n.Genesis.Start.Height)
		if err != nil && !errors.Is(err, ledger.ErrNotFound) {
			return err
		}
		n.Conditions.LacksCustodyPriority = n.Conditions.LacksCustodyPriority || err == nil
	}
	n.Conditions.MayOmitForks = true
	n.Conditions.Forks, err = n.ledger.ListForks(ctx)
	if err != nil {
		return err
	}
	n.Conditions.Holds, err = n.ledger.ListHolds(ctx)
	return err
}
