package mirror

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	headsPollInterval = time.Second
	headsPollTimeout  = 5 * time.Second
)

// pollHeads compares the mirror's chain with the ledger's signed headers whenever no stream confirms it, until ctx ends. A stream
// has no block from a ledger below the mirror's final height, or from a contradicted mirror. Every mirror forwards this query.
func (m *Mirror) pollHeads(ctx context.Context, url string) {
	// A failed query of m.upstream would interrupt its stream.
	upstream, _ := ledgerhttp.NewClient(url) // Open has validated it.
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = headsPollInterval {
		confirmationCount := m.confirmationCount.Load()
		if connection, _ := m.connection.Load(); connection.Err() == nil || m.isContradicted.Load() {
			continue
		}
		if m.answerProposal(ctx, upstream) {
			continue
		}
		if headers, err := m.fetchHeaders(ctx, upstream); err == nil && m.contradictsChain(headers...) {
			m.recordContradiction(confirmationCount)
		}
	}
}

// fetchHeaders returns upstream's verified headers up to the mirror's height.
func (m *Mirror) fetchHeaders(ctx context.Context, upstream *ledgerhttp.Client) ([]ledger.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, headsPollTimeout)
	defer cancel()
	heads, err := upstream.GetHeads(ctx, m.feed.GetTip().GetHead().Height)
	if err != nil {
		return nil, err
	}
	headers, err := heads.Verify(m.genesis.ChainID, m.producer)
	if _, proof := m.producer.GetFinal(); err != nil && proof != nil {
		// The ledger may have abandoned a handover. It repeats one that it is shown, and its head then vouches for the earlier headers.
		_ = upstream.ShowHeads(ctx, ledgerapi.SignedHeads{Headers: [][]byte{proof}}) // The next poll repeats both requests.
		if info, infoErr := upstream.GetInfo(ctx); infoErr == nil {
			_, _ = ledger.VerifyHeader(info.SignedHead, m.genesis.ChainID, m.producer)
		}
	}
	return headers, err
}

// answerProposal reports whether upstream has an open proposal. It then sends the mirror's heads, which object if the proposal lacks them.
func (m *Mirror) answerProposal(ctx context.Context, upstream *ledgerhttp.Client) (found bool) {
	ctx, cancel := context.WithTimeout(ctx, headsPollTimeout)
	defer cancel()
	status, err := upstream.GetResumeStatus(ctx)
	if err != nil || status.Proposal == nil {
		return false
	}
	tip := m.feed.GetTip()
	heads, err := m.feed.LoadHeads(tip, tip.GetHead().Height)
	if err == nil {
		err = upstream.SendReport(ctx, ledgerapi.Report{Nonce: status.Proposal.Nonce, Headers: heads.Headers})
	}
	m.config.Logger.Debug("answered the ledger's proposal", "proposed_height", status.Proposal.Head.Height, "error", err)
	return true
}

// contradictsChain reports whether verified, linked headers prove that a recovery abandoned either them or the mirror's blocks.
// An upstream that has missed a fork has orphans, but forks and splits keep every final block, and the timestamp of each height.
func (m *Mirror) contradictsChain(headers ...ledger.Header) bool {
	tip := m.feed.GetTip()
	if headers[len(headers)-1].Height > tip.GetHead().Height {
		return false
	}
	// A retired key may have leaked. Its headers count only once the present key has signed other handovers than the mirror's.
	if known, _ := m.producer.GetFinal(); known.Len() > 0 && tip.GetHead().Handovers.StartsWith(known) {
		if _, found := headers[len(headers)-1].Handovers.FindKey(known.GetLast().Key); !found {
			return false
		}
	}
	return slices.ContainsFunc(headers, func(header ledger.Header) bool {
		own, err := m.feed.LoadHeader(tip, header.Height)
		isFinal := header.Height+ledger.FinalityDepth <= headers[len(headers)-1].Height
		return err == nil && (own.TimestampMs != header.TimestampMs || (isFinal && own != header))
	})
}

// recordContradiction makes the mirror refuse its blocks, also after a restart, unless a stream has confirmed its chain since
// m.confirmationCount had the given value. That stream would not confirm it again.
func (m *Mirror) recordContradiction(confirmationCount uint64) {
	m.contradictionMutex.Lock()
	defer m.contradictionMutex.Unlock()
	if m.confirmationCount.Load() != confirmationCount || m.isContradicted.Swap(true) {
		return
	}
	m.config.Logger.Error("refusing all block requests", "error", errors.Join(errOtherChain, m.directory.SaveFile(datadir.ContradictionFileName, nil)))
}

// confirmChain makes the mirror serve its blocks, and streams until connection ends.
func (m *Mirror) confirmChain(connection context.Context) {
	m.contradictionMutex.Lock()
	defer m.contradictionMutex.Unlock()
	if m.isContradicted.Swap(false) {
		if err := os.RemoveAll(m.directory.JoinPath(datadir.ContradictionFileName)); err != nil {
			m.config.Logger.Warn("after a restart, the mirror will refuse block requests until it reaches an upstream", "error", err)
		}
	}
	m.connection.Store(connection)
	m.confirmationCount.Add(1) // pollHeads reads the two in the opposite order.
}
