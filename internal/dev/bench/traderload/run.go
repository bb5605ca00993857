package traderload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/dev/regions"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// startMargin lets the workers start and build their schedules.
	startMargin = 3 * time.Second
	// callSecondsMax estimates how long a call holds a connection, for the number of worker processes.
	callSecondsMax = 4
)

// Hooks are the callbacks of a run.
type Hooks struct {
	// ReportPhase describes each phase as it starts.
	ReportPhase func(description string)
	// emulated, unless nil, holds the workers. Each region gets the same number.
	emulated *regions.Network
	// runDuringLoad gets the start time of the load, once all traders have connected. Its error fails the run.
	runDuringLoad func(ctx context.Context, startTime time.Time) error
}

// Run runs one shard of the load against a running test network, and checks its calls against the final chain.
func Run(ctx context.Context, config Config, hooks Hooks) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	base, genesis, err := connectLedger(ctx, config.LedgerURLs, config.Seed, config.TraderCount)
	if err != nil {
		return nil, err
	}
	start, err := base.GetInfo(ctx)
	if err != nil {
		return nil, err
	}
	config.NetworkID = genesis.DescribeNetwork().ComputeID()
	if config.StartTime.IsZero() {
		config.StartTime = time.Now().Add(computeConnectDuration(config.TraderCount)*3/2 + startMargin)
	}
	config.ProcessCount = cmp.Or(config.ProcessCount, config.computeProcessCount())
	if hooks.emulated != nil {
		regionCount := len(hooks.emulated.Names)
		config.ProcessCount = (config.ProcessCount + regionCount - 1) / regionCount * regionCount
	}
	hooks.ReportPhase(fmt.Sprintf("%d processes connect their traders; the load starts in %s and lasts %s",
		config.ProcessCount, time.Until(config.StartTime).Round(time.Second), config.Duration))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waitForChain := startChainReplay(ctx, base, genesis, config, start.Head.Height)
	outputs := make([]workerOutput, config.ProcessCount)
	group, groupCtx := errgroup.WithContext(ctx)
	connected := make(chan struct{}, len(outputs))
	for index := range outputs {
		input := workerInput{Config: config, StartHeight: start.Head.Height}
		input.Config.ShardIndex, input.Config.ShardCount = config.ShardIndex+index*config.ShardCount, config.ShardCount*len(outputs)
		startCommand := (*exec.Cmd).Start
		if emulated := hooks.emulated; emulated != nil {
			region := index % len(emulated.Names)
			input.Config.Region = emulated.Names[region]
			startCommand = func(command *exec.Cmd) error { return emulated.StartCommand(region, command) }
		}
		group.Go(func() error { return runWorkerProcess(groupCtx, startCommand, &input, &outputs[index], connected) })
	}
	if hooks.runDuringLoad != nil {
		group.Go(func() error {
			for range outputs {
				select {
				case <-connected:
				case <-groupCtx.Done():
					return groupCtx.Err()
				}
			}
			return hooks.runDuringLoad(groupCtx, config.StartTime)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	hooks.ReportPhase("checking every call against the final chain")
	report := newReport(&config, outputs)
	chain, err := waitForChain()
	if err != nil {
		// The measurements stand, and must not be lost.
		report.addViolation("the calls are unchecked, because the final chain could not be read: %v", err)
	} else {
		chain.checkCalls(report, outputs)
	}
	report.computeSummary()
	return report, nil
}

// connectLedger returns the ledger and the exchange's genesis, after checking that it funds the traders of seed.
func connectLedger(ctx context.Context, urls []string, seed uint64, traderCount int) (*ledgerhttp.Client, *protocol.Genesis, error) {
	base, err := ledgerhttp.NewFailoverClient(urls...)
	if err != nil {
		return nil, nil, err
	}
	attachment, err := base.GetAttachment(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("read the genesis, which the ledger of a test network serves: %w", err)
	}
	genesis, err := protocol.DecodeGenesis(attachment)
	if err != nil {
		return nil, nil, err
	}
	lastTrader := workload.DeriveKey(seed, workload.RoleTrader, traderCount-1).Address()
	coin, _ := genesis.FindCoin(transferCoin)
	if !slices.ContainsFunc(genesis.Allocations, func(a protocol.Allocation) bool { return a.Owner == lastTrader && a.Balances[coin] > 0 }) {
		return nil, nil, fmt.Errorf("chain %q gives trader %d of seed %d no %s on the exchange; "+
			"prepare the network from `kaldera bench traders-trace` with the same --traders and --seed",
			genesis.ChainID, traderCount-1, seed, transferCoin)
	}
	return base, genesis, nil
}

// computeProcessCount allows each trader a connection to each of its gateways and one that awaits finality, and one for each open call.
func (c *Config) computeProcessCount() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	connectionsPerTrader := gatewaysPerTrader + 1
	if c.OpenStreams {
		connectionsPerTrader += pageConnectionCount
	}
	connectionCount := (c.TraderCount*connectionsPerTrader/max(c.TradersPerConnection, 1) + max(c.OrderRate, c.BurstRate)*callSecondsMax) / c.ShardCount
	return min(1+int(uint64(connectionCount)/limit.Cur), c.TraderCount/c.ShardCount)
}

func runWorkerProcess(
	ctx context.Context, startCommand func(*exec.Cmd) error, input *workerInput, output *workerOutput, connected chan<- struct{},
) error {
	command := exec.CommandContext(ctx, input.Config.Executable, WorkerArguments...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/input.Config.ProcessCount)))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdin, stdinErr := command.StdinPipe()
	stdout, err := command.StdoutPipe()
	if err = cmp.Or(stdinErr, err); err == nil {
		err = startCommand(command)
	}
	if err == nil {
		encodeErr, decoder := gob.NewEncoder(stdin).Encode(input), gob.NewDecoder(stdout)
		if err = decoder.Decode(new(int)); err == nil {
			connected <- struct{}{}
			err = decoder.Decode(output)
		}
		_, _ = io.Copy(io.Discard, stdout) // A worker cannot exit while its output is unread.
		err = cmp.Or(command.Wait(), encodeErr, err)
	}
	if err != nil {
		return fmt.Errorf("worker process: %w: %.2000s", cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(stderr.Bytes()))
	}
	return nil
}
