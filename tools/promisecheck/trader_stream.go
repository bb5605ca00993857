package main

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/ledger"
)

// frameParser joins the uncompressed WebSocket frames (RFC 6455) of one direction into messages.
type frameParser struct{ pending, message []byte }

// parseMessages returns the data messages that chunk completes.
func (p *frameParser) parseMessages(chunk []byte) (messages [][]byte) {
	const finalBit, controlBit, maskBit, lengthOf16Bits, lengthOf64Bits = 0x80, 0x08, 0x80, 126, 127
	for p.pending = append(p.pending, chunk...); len(p.pending) >= 2; {
		flags, length := p.pending[0], uint64(p.pending[1]&^maskBit)
		maskStart := 2 + map[uint64]int{lengthOf16Bits: 2, lengthOf64Bits: 8}[length]
		payloadStart := maskStart + 4*int(p.pending[1]/maskBit)
		if len(p.pending) < payloadStart {
			break
		}
		if maskStart > 2 {
			length = binary.BigEndian.Uint64(append(make([]byte, 10-maskStart), p.pending[2:maskStart]...))
		}
		if uint64(len(p.pending)-payloadStart) < length {
			break
		}
		mask, payload := p.pending[maskStart:payloadStart], p.pending[payloadStart:][:length]
		if p.pending = p.pending[payloadStart+len(payload):]; flags&controlBit != 0 {
			continue
		}
		for index := 0; index < len(payload) && len(mask) > 0; index++ {
			payload[index] ^= mask[index%len(mask)]
		}
		if p.message = append(p.message, payload...); flags&finalBit != 0 {
			messages, p.message = append(messages, p.message), nil
		}
	}
	return messages
}

// streamObserver records the statements of one trader stream as the client reads them.
type streamObserver struct {
	io.ReadWriteCloser
	recorder          *recorder
	host              string
	inbound, outbound frameParser
	hasGreeting       bool
	// ids maps a tag to the ledger.Hash of its transaction.
	ids sync.Map
	// inclusionHeights has the tags whose last statement is StatementIncluded, until they are final.
	inclusionHeights map[uint64]uint64
}

func (s *streamObserver) Write(buffer []byte) (int, error) {
	for _, message := range s.outbound.parseMessages(buffer) {
		// If the client writes an invalid request, the statements name the zero id, which checkStages refuses.
		requests, _ := traderstream.DecodeRequests(message)
		for _, sent := range requests {
			if signed, err := ledger.DecodeSignedTransaction(sent.Transaction); err == nil {
				s.ids.Store(sent.Tag, s.recorder.recordSender(signed))
			} else if sent.Kind == traderstream.RequestRelease {
				s.ids.Store(sent.Tag, nil)
			}
		}
	}
	return s.ReadWriteCloser.Write(buffer)
}

func (s *streamObserver) Read(buffer []byte) (int, error) {
	byteCount, err := s.ReadWriteCloser.Read(buffer)
	for _, message := range s.inbound.parseMessages(buffer[:byteCount]) {
		if s.hasGreeting {
			s.recordUpdate(message)
		}
		s.hasGreeting = true
	}
	return byteCount, err
}

// recordUpdate applies the rule of finality in docs/trader-stream.md itself, so it does not rely on the client.
func (s *streamObserver) recordUpdate(message []byte) {
	update, err := traderstream.DecodeUpdate(message)
	if err != nil {
		s.recorder.recordStage(stageReport{Host: s.host, IsStreamed: true})
		return
	}
	recordStage := func(tag uint64, stage api.Stage) {
		value, isKnown := s.ids.Load(tag)
		if id, isFollowed := value.(ledger.Hash); isFollowed || !isKnown {
			s.recorder.recordStage(stageReport{
				AsOf: update.GetAsOf(), Host: s.host, ID: id, Stage: stage, InclusionHeight: s.inclusionHeights[tag], IsStreamed: true,
			})
		}
	}
	for _, statement := range update.Statements {
		delete(s.inclusionHeights, statement.Tag)
		switch statement.Kind {
		case traderstream.StatementQueued:
			recordStage(statement.Tag, api.StageQueued)
		case traderstream.StatementMempool:
			recordStage(statement.Tag, api.StageMempool)
		case traderstream.StatementIncluded:
			s.inclusionHeights[statement.Tag] = statement.Outcome.Height
			recordStage(statement.Tag, api.StageIncluded)
		case traderstream.StatementJSON:
			s.recorder.recordLine(stageReport{Host: s.host, IsStreamed: true}, statement.JSON)
		case traderstream.StatementDeclined: // checkRequests verifies what the client concludes from it.
		}
	}
	for tag, height := range s.inclusionHeights {
		if height <= update.FinalHeight {
			recordStage(tag, api.StageFinal)
			delete(s.inclusionHeights, tag)
		}
	}
}
