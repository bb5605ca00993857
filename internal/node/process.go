package node

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

// process is what all parts of a node share. Its fields do not change after newProcess.
type process struct {
	Options
	genesis     *protocol.Genesis
	genesisHash ledger.Hash
	// producer learns the handovers from every header that the node verifies, first from its stored heads.
	producer *ledger.ProducerKeys
	// keys are the signing keys, newest first.
	keys []*ledger.PrivateKey
	// savedHalt is the halt of an earlier run, or nil. With it the node only replays up to the halt.
	savedHalt *haltFile
	startTime time.Time

	// ctx ends when the node stops, and tasks waits for every goroutine that it started.
	ctx   context.Context
	tasks *errgroup.Group

	ledger  *ledgerclient.Client
	metrics *metrics
	// gate holds back other work while settlement needs the processor.
	gate priority.Gate
}

func newProcess(ctx context.Context, options Options) (*process, error) {
	p := &process{Options: options, startTime: time.Now(), metrics: newMetrics()}
	p.tasks, p.ctx = errgroup.WithContext(ctx)
	err := p.loadFiles()
	if err != nil {
		return nil, err
	}
	p.producer = ledger.NewProducerKeys(p.genesis.ProducerKey)
	_, _ = p.getHeadsFile().Load() // It teaches p.producer the handovers. The headstore.Writer logs a failure, and retries.
	p.ledger, err = ledgerclient.NewClient(p.Config.Ledger.URLs, func(url string) (ledgerapi.Client, error) {
		return p.Environment.NewLedgerClient(url, p.genesis.ChainID)
	})
	return p, err
}

// startDiscovery keeps the ledger reachable when its replicas move.
func (p *process) startDiscovery() {
	discovery := &ledgerhttp.Discovery{
		ChainID: p.genesis.ChainID, Producer: p.producer, URLs: p.Config.Ledger.URLs,
		Path: filepath.Join(p.Config.DataDirectory, ledgerhttp.DiscoveryFileName), Logger: p.Logger, HandleURLs: p.ledger.SetDiscoveredURLs,
	}
	discovery.Load()
	p.startTask(discovery.Run)
	p.startTask(p.ledger.RetryConfiguredURLs)
}

// startTask runs a task that cannot fail on a goroutine that Run waits for.
func (p *process) startTask(task func(ctx context.Context)) {
	p.tasks.Go(func() error {
		task(p.ctx)
		return nil
	})
}
