package scenario

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// pendingTransactionsMax covers the largest blocks of a trace until they are final.
	pendingTransactionsMax  = 4 * workload.LinesPerBlockMax
	skipDescriptionCountMax = 20
)

// submitter sends lines through a client.Sender, which resubmits whatever a fork or a ledger restart drops.
type submitter struct {
	network    *workload.Network
	translator *workload.Translator
	sender     Sender
	// hasSent is indexed by trader.
	hasSent []bool
	// skippedLineCount counts the lines that never reached the sender.
	skippedLineCount int
	// skipDescriptions explains the first lines that were skipped or that the ledger refused.
	skipDescriptions []string
	// sentLines holds the lines that the ledger may still refuse.
	sentLines []sentLine
}

type sentLine struct {
	*workload.Line
	submission *client.Submission
}

var senderOptions = client.SenderOptions{PendingMax: pendingTransactionsMax}

// newSubmitter returns a submitter for a ledger on which no trader of network has sent a transaction.
func newSubmitter(sender Sender, network *workload.Network) *submitter {
	return &submitter{network: network, translator: workload.NewTranslator(network), sender: sender, hasSent: make([]bool, len(network.Traders))}
}

// submitLines returns once the ledger has answered for the transactions of lines.
func (s *submitter) submitLines(ctx context.Context, lines []workload.Line) error {
	for index := range lines {
		// A genesis account starts at sequence 0, which saves one request for each trader.
		if trader := lines[index].Trader; trader >= 0 && trader < len(s.hasSent) && !s.hasSent[trader] {
			s.hasSent[trader] = true
			s.sender.SetAccount(ledger.Account{Address: s.network.Traders[trader], Exists: true})
		}
	}
	requests := s.translator.TranslateLines(lines)
	// Send would wait for blocks at the bound, and the caller may be the one that produces them.
	if pendingCount := s.sender.GetStats().PendingCount; pendingCount+len(requests) > pendingTransactionsMax {
		return fmt.Errorf("the trace exceeds the ledger's capacity: %d transactions are not final yet", pendingCount)
	}
	submissions, err := s.sender.Send(ctx, requests...)
	// Lines and submissions correspond as long as the lines are traders'.
	for index := 0; index < min(len(lines), len(submissions)) && lines[index].Op.IsTrading(); index++ {
		s.sentLines = append(s.sentLines, sentLine{new(lines[index]), submissions[index]})
	}
	s.describeRefusals()
	return err
}

// describeRefusals removes the resolved lines from sentLines.
func (s *submitter) describeRefusals() {
	s.sentLines = slices.DeleteFunc(s.sentLines, func(line sentLine) bool {
		select {
		case <-line.submission.Done():
		default:
			return false
		}
		if refusal := line.submission.Err(); refusal != nil {
			s.describeSkip(line.Line, fmt.Sprintf("trader %d: %v", line.Trader, refusal))
		}
		return true
	})
}

func (s *submitter) skipLine(line *workload.Line, reason string) {
	s.skippedLineCount++
	s.describeSkip(line, reason)
}

func (s *submitter) describeSkip(line *workload.Line, reason string) {
	if len(s.skipDescriptions) < skipDescriptionCountMax {
		s.skipDescriptions = append(s.skipDescriptions, fmt.Sprintf("%s in block %d: %s", line.Op, line.Block, reason))
	}
}

// countSkippedLines also counts the lines that the ledger refused or has not made final.
func (s *submitter) countSkippedLines() int {
	stats := s.sender.GetStats()
	return s.skippedLineCount + stats.FailedCount + stats.PendingCount
}
