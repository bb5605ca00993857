package scenario

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
)

// completeReport audits the finished chain and writes the run's files.
func (r *runner) completeReport(ctx context.Context) error {
	network := audit.Network{
		LedgerURL: r.cluster.LedgerURL(), Genesis: r.cluster.Network.Exchange, Conditions: r.buildConditions(),
		KeepsAllRecords: true,
	}
	err := r.base.DescribeChain(ctx, &network, r.report)
	if err != nil {
		return err
	}
	network.NodeURLs, err = r.recoverRunningNodes(ctx)
	if err != nil {
		return err
	}
	audited, err := r.auditNetwork(ctx, network)
	if err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	audited.Violations = append(audited.Violations, r.report.Violations...)
	audited.ViolationCount += r.report.ViolationCount
	r.report.Report, r.report.Outages = *audited, network.Conditions.Outages
	r.submitter.describeRefusals()
	r.report.SkippedLineCount, r.report.SkippedLines = r.submitter.countSkippedLines(), r.submitter.skipDescriptions
	r.report.ResubmittedCount = r.submitter.sender.GetStats().ResubmittedCount
	r.separateInjectedTheft()
	r.separateAdmissionRejections()
	r.evaluateExpectations()

	r.crashMutex.Lock()
	defer r.crashMutex.Unlock()
	for _, crash := range r.crashes {
		r.report.addViolation("crash", r.getHeadHeight(), "%v", crash)
	}
	manifest, err := r.base.SaveManifest()
	r.report.NodeCount = len(manifest.Nodes)
	return errors.Join(err, r.cluster.SaveReport(r.report))
}

func (r *runner) buildConditions() audit.Conditions {
	conditions := audit.Conditions{WaitsForFinality: r.options.WaitForFinality}
	for _, node := range r.cluster.Nodes() {
		if slices.Contains(r.plan.wrongHashNodes, node.Index) {
			conditions.FaultyKeys = append(conditions.FaultyKeys, node.SigningKey.PublicKey())
		}
	}
	for index, record := range r.blocks {
		switch height := uint64(index); {
		case !record.isOutage:
		case r.blocks[index-1].isOutage:
			conditions.Outages[len(conditions.Outages)-1].Last = height
		default:
			conditions.Outages = append(conditions.Outages, audit.HeightRange{First: height, Last: height})
		}
	}
	// An unpaid payout is delayed, not lost, if the trace ends in an outage or with more payouts
	// than the blocks of drainMsMax can hold.
	recent := r.observer.recentBatches
	isPaying := len(recent) > 0 && recent[len(recent)-1].height > r.observer.chain.Final().Height
	isDelayed := !r.observer.isIdleAndFinal() && (isPaying || r.blocks[r.getHeadHeight()].isOutage)
	conditions.ExpectsDrained = r.theftID.IsZero() && !isDelayed
	return conditions
}

// recoverRunningNodes ends the faults of the nodes that have a process, waits until they have the
// last block and returns their URLs. The chain is complete, so this only adds hashes to compare.
func (r *runner) recoverRunningNodes(ctx context.Context) (urls []string, err error) {
	running := slices.DeleteFunc(slices.Clone(r.cluster.Nodes()), func(node *devnet.Node) bool { return !node.IsRunning() })
	err = devnet.RunOnNodes(running, func(node *devnet.Node) error {
		defer node.Resume()
		return node.UpdateFaults(func(settings *fault.Settings) { *settings = fault.Settings{} })
	})
	if err != nil {
		return nil, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	for _, node := range running {
		_ = node.WaitForStatus(waitCtx, r.hasHandledHead) // The statuses below show which nodes timed out.
	}
	statuses := collectStatuses(ctx, running)
	for _, node := range running {
		switch status := statuses[node]; {
		case status == nil:
			r.report.addViolation("liveness", r.getHeadHeight(), "node %d does not answer", node.Index)
		case !r.hasHandledHead(status) || status.State == api.StateHalted && r.theftID.IsZero():
			r.report.addViolation("liveness", status.Height, "node %d is %s at height %d: %s",
				node.Index, status.State, status.Height, status.Detail)
		default:
			urls = append(urls, node.URL)
		}
	}
	return urls, ctx.Err()
}

func (r *runner) auditNetwork(ctx context.Context, network audit.Network) (*audit.Report, error) {
	file, err := os.Create(filepath.Join(r.options.Directory, devnet.TransfersFileName))
	if err != nil {
		return nil, err
	}
	transfers := bufio.NewWriter(file)
	network.Transfers = transfers
	report, err := audit.AuditNetwork(ctx, network)
	return report, errors.Join(err, transfers.Flush(), file.Close())
}

// separateInjectedTheft requires the audit to find the theft that the trace ordered, and does not
// count that finding against the system. Any other violation stays.
func (r *runner) separateInjectedTheft() {
	theft := r.observer.chain.State().Theft()
	if theft == nil || theft.TransactionID != r.theftID {
		return
	}
	r.report.Violations = slices.DeleteFunc(r.report.Violations, func(violation audit.Violation) bool {
		isInjected := violation.Promise == audit.PromiseCustody && violation.Height == theft.Height
		if isInjected {
			r.report.InjectedViolations = append(r.report.InjectedViolations, violation)
		}
		return isInjected
	})
	r.report.ViolationCount -= len(r.report.InjectedViolations)
	if len(r.report.InjectedViolations) == 0 {
		r.report.addViolation(audit.PromiseCustody, theft.Height, "the audit did not find the injected transaction %s",
			r.theftID)
	}
}
