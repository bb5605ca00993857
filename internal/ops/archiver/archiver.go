package archiver

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	retryDelayInitial = 100 * time.Millisecond
	retryDelayMax     = time.Minute
	startDelayMax     = 2 * time.Second
)

// Config names a ledger, its exchange and an archive.
type Config struct {
	Ledger *ledgerhttp.Client
	Store  archive.Store
	// Genesis, if nil, is the ledger's attachment.
	Genesis *protocol.Genesis
	// SegmentDuration defaults to archive.DefaultSegmentDuration.
	SegmentDuration time.Duration
	States          archive.StatePolicy
	// Logger is optional.
	Logger *slog.Logger
}

// Archiver keeps an archive up to date.
type Archiver struct {
	Config
	details ledgerapi.Details
	// producer learns the handovers from the archive's last block and from the stream.
	producer *ledger.ProducerKeys
	// archivedEnd is the height below which the archive has every block.
	archivedEnd wait.Value[uint64]
	// Metrics has one series of each gauge for each task.
	Metrics                       *prometheus.Registry
	heights, timestamps, failures *prometheus.GaugeVec
}

// New checks config against the ledger. It writes nothing.
func New(ctx context.Context, config Config) (_ *Archiver, err error) {
	a := &Archiver{Config: config, Metrics: prometheus.NewRegistry()}
	a.Logger, a.SegmentDuration = cmp.Or(a.Logger, slog.New(slog.DiscardHandler)), cmp.Or(a.SegmentDuration, archive.DefaultSegmentDuration)
	if a.SegmentDuration < 0 || a.States.Interval < 0 {
		return nil, fmt.Errorf("the segment duration is %s and the snapshot interval %s, expected positive durations", a.SegmentDuration, a.States.Interval)
	}
	a.details, err = a.Ledger.GetDetails(ctx)
	if err = cmp.Or(err, a.details.ChainID.RefuseIfEVM("an archive")); err != nil {
		return nil, err
	}
	if a.Genesis == nil {
		if a.Genesis, err = a.fetchGenesis(ctx); err != nil {
			return nil, fmt.Errorf("the ledger does not supply the exchange's genesis; pass --genesis FILE: %w", err)
		}
	}
	if a.Genesis.ChainID != a.details.ChainID || a.Genesis.ProducerKey != a.details.ProducerKey {
		return nil, fmt.Errorf("the genesis is for chain %q with producer %s, but the ledger is chain %q with producer %s",
			a.Genesis.ChainID, a.Genesis.ProducerKey, a.details.ChainID, a.details.ProducerKey)
	}
	a.producer = ledger.NewProducerKeys(a.details.ProducerKey)
	addGauge := func(name, help string) *prometheus.GaugeVec {
		gauge := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "kaldera_archive_" + name, Help: help}, []string{"series"})
		a.Metrics.MustRegister(gauge)
		return gauge
	}
	a.heights = addGauge("height", "The last block that the newest file of the series covers.")
	a.timestamps = addGauge("timestamp_seconds", "The ledger time of that block.")
	a.failures = addGauge("failing", "1 from a failure of the series' task until it has processed a new block.")
	a.archivedEnd.Store(0)
	return a, nil
}

// NewAfterOutage is New, which it repeats while the ledger is down, until ctx ends.
func NewAfterOutage(ctx context.Context, config Config) (*Archiver, error) {
	for delay := retryDelayInitial; ; delay = backoff.ComputeNext(delay, retryDelayInitial, startDelayMax) {
		archiver, err := New(ctx, config)
		if !ledgerhttp.IsOutage(err) {
			return archiver, err
		}
		if config.Logger != nil && delay == retryDelayInitial {
			config.Logger.Warn("the archiver waits for the ledger", "error", err)
		}
		if !wait.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
	}
}

func (a *Archiver) fetchGenesis(ctx context.Context) (*protocol.Genesis, error) {
	attachment, err := a.Ledger.GetAttachment(ctx)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeGenesis(attachment)
}

// Run archives until ctx ends. It repeats every task that fails.
func (a *Archiver) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	discovery := ledgerhttp.Discovery{
		ChainID: a.details.ChainID, Producer: a.producer, URLs: a.Ledger.ListURLs(), Logger: a.Logger, HandleURLs: a.Ledger.SetDiscoveredURLs,
	}
	tasks.Go(func() { discovery.Run(ctx) })
	tasks.Go(func() { a.superviseTask(ctx, "blocks", a.copyBlocks) })
	tasks.Go(func() {
		a.superviseTask(ctx, "snapshots", func(ctx context.Context, status *taskStatus) error {
			return a.recordStates(ctx, status, snapshots.OpenSeries(a.Store, a.Genesis), a.openSnapshotRecorder)
		})
	})
	tasks.Go(func() {
		a.superviseTask(ctx, "audits", func(ctx context.Context, status *taskStatus) error {
			return a.recordStates(ctx, status, audit.OpenStates(a.Store, a.Genesis), func(ctx context.Context, writer *archive.StateWriter) (recorder, error) {
				return audit.OpenRecorder(ctx, a.Genesis, a.Ledger, writer, a.Logger)
			})
		})
	})
	tasks.Wait()
}

// taskStatus is what a task has achieved over all its attempts.
type taskStatus struct {
	*Archiver
	series string
	// endHeight follows the highest block that an attempt has processed, and savedHeight is that of the newest file.
	endHeight, savedHeight uint64
	retryDelay             time.Duration
}

// reportProgress follows each block. latest is the series' newest entry, or nil.
func (s *taskStatus) reportProgress(nextHeight uint64, latest *archive.Entry) {
	if nextHeight > s.endHeight {
		if s.endHeight = nextHeight; s.retryDelay > 0 {
			s.retryDelay = 0
			s.failures.WithLabelValues(s.series).Set(0)
		}
	}
	if latest != nil && latest.LastHeight != s.savedHeight {
		s.savedHeight = latest.LastHeight
		s.heights.WithLabelValues(s.series).Set(float64(latest.LastHeight))
		s.timestamps.WithLabelValues(s.series).Set(float64(latest.TimestampMs) / ledger.SecondMs)
		s.Logger.Info("the archive has advanced", "series", s.series, "height", latest.LastHeight)
	}
}

func (a *Archiver) superviseTask(ctx context.Context, series string, run func(context.Context, *taskStatus) error) {
	a.failures.WithLabelValues(series).Set(0)
	for status := (&taskStatus{Archiver: a, series: series}); wait.Sleep(ctx, status.retryDelay); {
		err := panics.Catch(func() error { return run(ctx, status) })
		if ctx.Err() != nil {
			return
		}
		status.retryDelay = backoff.ComputeNext(status.retryDelay, retryDelayInitial, retryDelayMax)
		a.failures.WithLabelValues(series).Set(1)
		a.Logger.Error("archiving failed, and will be repeated", "series", series, "delay", status.retryDelay, "error", err)
	}
}

// recorder is a replay that saves some of its states.
type recorder interface {
	// GetHeight returns the height of the last applied block.
	GetHeight() uint64
	// ApplyBlock takes the next final block. It returns an error if that is invalid.
	ApplyBlock(encoded []byte) error
	// SaveDueState follows each block.
	SaveDueState(ctx context.Context) error
}

// recordStates feeds a recorder from the archive's own segments, which costs the ledger nothing and reads every segment back.
func (a *Archiver) recordStates(
	ctx context.Context, status *taskStatus, series archive.Series, open func(context.Context, *archive.StateWriter) (recorder, error),
) error {
	if _, err := a.waitForBlock(ctx, 0); err != nil { // The archive is then known to be this ledger's.
		return err
	}
	writer, err := series.OpenWriter(ctx)
	if err != nil {
		return err
	}
	replay, err := open(ctx, &archive.StateWriter{SeriesWriter: writer, Policy: a.States})
	for err == nil {
		status.reportProgress(0, writer.Latest)
		var endHeight uint64
		if endHeight, err = a.waitForBlock(ctx, replay.GetHeight()+1); err != nil {
			break
		}
		var saveErr error
		err = archive.ReadBlocks(ctx, a.Store, a.Genesis.ChainID, replay.GetHeight()+1, endHeight-1, func(encoded []byte) error {
			if err := replay.ApplyBlock(encoded); err != nil {
				return err
			}
			if saveErr = replay.SaveDueState(ctx); saveErr == nil {
				status.reportProgress(replay.GetHeight()+1, writer.Latest)
			}
			return saveErr
		})
		err = cmp.Or(saveErr, err)
	}
	return err
}

// waitForBlock returns archivedEnd once that is above height.
func (a *Archiver) waitForBlock(ctx context.Context, height uint64) (uint64, error) {
	for {
		endHeight, replaced := a.archivedEnd.Load()
		if endHeight > height {
			return endHeight, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
