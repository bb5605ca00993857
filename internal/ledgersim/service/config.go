package service

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// DefaultFaucetAmount is the value that a zero Config.FaucetAmount stands for.
const DefaultFaucetAmount = 1_000

const (
	faucetAmountMax = 1_000_000_000
	// blockCapBytesMin leaves room for the largest transaction beside a full batch.
	blockCapBytesMin = 2 * ledger.TransactionBytesMax
	// uploadBytesPerBlockByte lets submissions fill every block: with its signature, a transaction of one
	// operation is about 3.3 times as large as in a block. With the defaults it admits 45 Mbit/s.
	uploadBytesPerBlockByte = 4
	uploadBytesPerSecondMin = 1 << 20
	// pacingBytesPerSecondMin is 88% of the 100 Mbit/s that the default blocks need.
	pacingBytesPerSecondMin = 11e6
	// saturationShare of that rate is 66 Mbit/s, which separates a full inbound link from the admitted submissions.
	saturationShare = 0.75
)

// Config holds the settings of a Producer, which may differ from one run to the next.
type Config struct {
	// BlockInterval and BlockBytesMax default to the values of the ledger's profile.
	BlockInterval time.Duration
	// BlockBytesMax caps the body of a block that this replica produces.
	BlockBytesMax int
	// IsManual leaves block production to Step and Fork.
	IsManual bool
	// StepGapMax, unless 0, bounds the time between a block's timestamp and its parent's. The exchange then
	// takes no delay of a test for a halt of the ledger. It needs IsManual.
	StepGapMax time.Duration
	// ForkProbability is the chance that a timed block is a fork of depth 1 or 2.
	ForkProbability float64
	// ForkMode is the mode of those forks; default ledgerapi.ForkReorder.
	ForkMode ledgerapi.ForkMode
	// Seed determines the heights, depths and transaction order of forks.
	Seed uint64
	// EnableAdmin serves step, fork, split and hold to clients on the loopback interface.
	EnableAdmin bool
	// FaucetAmount is the number of whole units of each coin in one faucet transfer.
	FaucetAmount uint64
	Limits       httpapi.Limits
	Pruning      pruning.Config
	// Membership names the replicas; by default this is the only one.
	Membership replication.Membership
	// WatermarkDirectory must be cleared by a reboot; default replication.GetDefaultWatermarkDirectory.
	WatermarkDirectory string
	// Witness names the custody account, which need not be a priority account of the genesis. See loadSuccessionAt for the default.
	Witness ledger.Address
	// successionDelayMs, unless 0, replaces defaultSuccessionDelayMs in tests.
	successionDelayMs uint64
	// FileSystem holds the databases; by default it wraps the operating system's.
	FileSystem *diskspace.FileSystem
	// DiskReserveBytes is diskspace.Monitor.ReserveBytes.
	DiskReserveBytes uint64
	// AccountsMax, InspectData and InspectMemo are as in ledgersim.Options.
	AccountsMax int
	InspectData ledgersim.InspectData
	InspectMemo ledgersim.InspectMemo
	// Logger is optional.
	Logger *slog.Logger
}

// ApplyDefaults fills the zero fields of c and validates it.
func (c *Config) applyDefaults() error {
	c.ForkMode = cmp.Or(c.ForkMode, ledgerapi.ForkReorder)
	c.FaucetAmount = cmp.Or(c.FaucetAmount, DefaultFaucetAmount)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.FileSystem = cmp.Or(c.FileSystem, diskspace.NewFileSystem(vfs.Default, c.Logger))
	c.AccountsMax = cmp.Or(c.AccountsMax, ledgersim.DefaultAccountsMax)
	switch {
	case c.AccountsMax < 0:
		return fmt.Errorf("the maximum of accounts is %d, expected a positive number", c.AccountsMax)
	case !(c.ForkProbability >= 0 && c.ForkProbability <= 1):
		return fmt.Errorf("fork probability is %g, expected 0 to 1", c.ForkProbability)
	case c.StepGapMax < 0 || (c.StepGapMax > 0 && !c.IsManual):
		return fmt.Errorf("step gap maximum is %s, expected 0, or a positive duration on a manual ledger", c.StepGapMax)
	case c.FaucetAmount > faucetAmountMax:
		return fmt.Errorf("faucet amount is %d, the maximum is %d", c.FaucetAmount, faucetAmountMax)
	}
	return cmp.Or(c.ForkMode.Validate(), c.Membership.Validate(), c.Limits.ApplyDefaults(), c.Pruning.ApplyDefaults())
}

// applyProfile fills and validates the fields of c that depend on the genesis, which a new replica must copy first.
func (c *Config) applyProfile(profile ledger.Profile) error {
	c.BlockInterval = cmp.Or(c.BlockInterval, time.Duration(profile.IntervalMs())*time.Millisecond)
	c.BlockBytesMax = cmp.Or(c.BlockBytesMax, profile.BlockBytesMax())
	switch {
	case c.BlockInterval < time.Millisecond:
		return fmt.Errorf("block interval is %s, expected at least 1ms", c.BlockInterval)
	case c.BlockBytesMax < blockCapBytesMin || c.BlockBytesMax > profile.ProducedBlockBytesMax():
		return fmt.Errorf("block cap is %d bytes, expected %d to %d", c.BlockBytesMax, blockCapBytesMin, profile.ProducedBlockBytesMax())
	}
	return nil
}

// computePacingRateMin returns the bytes that a replica's link must be able to send in a second.
func (c *Config) computePacingRateMin() float64 {
	scale := float64(c.BlockBytesMax) / ledger.DefaultBlockBytesMax * ledger.DefaultIntervalMs / float64(c.BlockInterval.Milliseconds())
	return pacingBytesPerSecondMin * max(1, scale)
}

// computeUploadRate returns the bytes of submissions that the leader receives in a second.
func (c *Config) computeUploadRate() int {
	return max(uploadBytesPerSecondMin, int(uploadBytesPerBlockByte*float64(c.BlockBytesMax)/c.BlockInterval.Seconds()))
}
