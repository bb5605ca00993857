package session

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/panics"
)

// jsonWait is a call of Client.Wait. The session's mutex guards it.
type jsonWait struct {
	cancel context.CancelFunc
	// unsent is the newest line, unless the client has it.
	unsent []byte
	// isLast is set if no line follows unsent.
	isLast bool
}

// startJSONWaits stops once the client has too many waits. The end of each one, and each heartbeat, tries again.
func (s *Session) startJSONWaits() {
	for ; len(s.unstarted) > 0; s.unstarted[0], s.unstarted = nil, s.unstarted[1:] {
		if current := s.unstarted[0]; !current.hasEnded {
			release, err := s.client.ReserveWait()
			if err != nil {
				return
			}
			s.startJSONWait(current, release)
		}
	}
}

func (s *Session) startJSONWait(current *transactionWait, release func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	current.json = &jsonWait{cancel: cancel}
	go func() {
		defer s.reportChange(current)
		defer release()
		err := errPanic
		panics.CatchAndLog(s.hub.options.Logger, "wait for a streamed transaction", func() {
			err = s.client.Wait(ctx, current.receipt, func(line *api.SubmissionUpdate) error { return s.recordLine(current, line) })
		})
		if err != nil && !errors.Is(err, context.Canceled) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			current.decline = render.NewWaitError(err)
		}
	}()
}

func (s *Session) recordLine(current *transactionWait, line *api.SubmissionUpdate) error {
	if len(line.Transactions) == 0 {
		return nil // The session has its own heartbeat.
	}
	encoded, err := s.encodeLine(line)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !current.hasEnded {
		s.setJSON(current.json, encoded)
		current.json.isLast = line.Transactions[0].Done || line.Transactions[0].Stage == api.StageUnknown
		s.reportChange(current)
	}
	return nil
}

// setJSON replaces the unsent line of target.
func (s *Session) setJSON(target *jsonWait, line []byte) {
	s.addMemory(len(line) - len(target.unsent))
	target.unsent = line
}

func (b *updateBuilder) takeJSON(current *transactionWait) {
	if current.json.unsent == nil || !b.hasRoom(current) {
		return
	}
	b.addStatement(current, traderstream.Statement{Kind: traderstream.StatementJSON, JSON: current.json.unsent})
	b.statementBytes += len(current.json.unsent)
	if b.setJSON(current.json, nil); current.json.isLast {
		b.endWait(current)
	}
}

func (s *Session) encodeLine(line *api.SubmissionUpdate) ([]byte, error) {
	encoded, err := json.Marshal(line)
	return api.FormatAccounts(s.hub.options.ChainID, encoded), err
}

// replaceInclusion reports whether it has added the outcome that a transaction has after a fork. The old inclusion cannot
// stand until the jsonWait's first line, and its revocation would call an included transaction queued.
func (b *updateBuilder) replaceInclusion(current *transactionWait) bool {
	if b.isOversized {
		return false
	}
	line := b.client.FindOutcome(current.transaction.ID)
	if line == nil || !b.hasRoom(current) {
		return false
	}
	encoded, err := b.encodeLine(line)
	if err == nil {
		b.addStatement(current, traderstream.Statement{Kind: traderstream.StatementJSON, JSON: encoded})
		if b.statementBytes += len(encoded); line.Transactions[0].Done {
			b.endWait(current)
		}
	}
	return err == nil
}
