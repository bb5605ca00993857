package feed

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const timedBlockCountMax = 1024

// Timings records when the recent blocks reached each stage on this server. It is safe for concurrent use.
type Timings struct {
	// getTime is the clock of the blocks' timestamps.
	getTime func() time.Time

	mutex  sync.Mutex
	blocks *simplelru.LRU[ledger.Hash, ledgerapi.BlockTiming]
}

// NewTimings returns Timings that read the clock getTime.
func NewTimings(getTime func() time.Time) *Timings {
	blocks, _ := simplelru.NewLRU[ledger.Hash, ledgerapi.BlockTiming](timedBlockCountMax, nil) // It fails only for a size below 1.
	return &Timings{getTime: getTime, blocks: blocks}
}

// RecordBranch is RecordStage for the last block of branch, which it gives a record.
func (t *Timings) RecordBranch(branch []*ledgersim.Block, stage ledgerapi.BlockStage) {
	if len(branch) == 0 {
		return
	}
	head := Tip(branch).GetHead()
	t.mutex.Lock()
	if !t.blocks.Contains(head.Hash) {
		t.blocks.Add(head.Hash, ledgerapi.BlockTiming{
			Height: head.Height, TimestampMs: head.TimestampMs, BlockBytes: len(head.Encoded), StagesMs: map[ledgerapi.BlockStage]int64{},
		})
	}
	t.mutex.Unlock()
	t.RecordStage(head.Hash, stage)
}

// RecordStage replaces any earlier time of stage. It ignores a block without a record.
func (t *Timings) RecordStage(hash ledger.Hash, stage ledgerapi.BlockStage) {
	nowMs := t.getTime().UnixMilli()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if timing, found := t.blocks.Peek(hash); found {
		timing.StagesMs[stage] = nowMs - int64(timing.TimestampMs)
	}
}

// RecordAdmission records ledgerapi.StageBatchAdmitted once, and returns the time since the block was published.
func (t *Timings) RecordAdmission(anchorHash ledger.Hash) (elapsed time.Duration, found bool) {
	nowMs := t.getTime().UnixMilli()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timing, found := t.blocks.Peek(anchorHash)
	admittedMs := nowMs - int64(timing.TimestampMs)
	if _, isRecorded := timing.StagesMs[ledgerapi.StageBatchAdmitted]; found && !isRecorded {
		timing.StagesMs[ledgerapi.StageBatchAdmitted] = admittedMs
	}
	publishedMs, found := timing.StagesMs[ledgerapi.StagePublished]
	return time.Duration(admittedMs-publishedMs) * time.Millisecond, found
}

// GetStageDelay returns the time from a block's timestamp to stage, or 0 without a record.
func (t *Timings) GetStageDelay(hash ledger.Hash, stage ledgerapi.BlockStage) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timing, _ := t.blocks.Peek(hash)
	return time.Duration(timing.StagesMs[stage]) * time.Millisecond
}

// ListTimings answers GET /v1/timings.
func (t *Timings) ListTimings(*http.Request) ([]ledgerapi.BlockTiming, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timings := t.blocks.Values()
	for index := range timings {
		timings[index].StagesMs = maps.Clone(timings[index].StagesMs)
	}
	return timings, nil
}
