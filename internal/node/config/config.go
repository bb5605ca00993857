package config

import (
	"bytes"
	_ "embed"
	"fmt"
	"net/netip"
	"path/filepath"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// FileName is the name of the configuration file in a node's directory.
	FileName = "node.toml"

	formatVersion = 1
)

// Config is the content of node.toml. node.toml.tmpl describes each setting.
type Config struct {
	Version          int      `toml:"version"`
	GenesisFile      string   `toml:"genesis_file"`
	GenesisHash      string   `toml:"genesis_hash"`
	KeyFile          string   `toml:"key_file"`
	PreviousKeyFiles []string `toml:"previous_key_files"`
	DataDirectory    string   `toml:"data_directory"`
	WaitForFinality  bool     `toml:"wait_for_finality"`
	EpochMin         uint64   `toml:"epoch_min"`
	Region           string   `toml:"region"`
	Provider         string   `toml:"provider"`
	// FaultsFile has no effect. It is accepted so that the node directories of version 1 scenarios open.
	FaultsFile string `toml:"faults_file"`
	// IsGateway marks a node whose only job is to serve traders.
	IsGateway bool `toml:"-"`

	Ledger   Ledger   `toml:"ledger"`
	API      API      `toml:"api"`
	Peer     Peer     `toml:"peer"`
	Price    Price    `toml:"price"`
	Snapshot Snapshot `toml:"snapshot"`
	Log      Log      `toml:"log"`
}

// Ledger lists the base ledger's endpoints in order of preference.
type Ledger struct {
	URLs []string `toml:"urls"`
	// ProducerKey is the public key of the operator's deriver, on an EVM chain.
	ProducerKey string `toml:"producer_key"`
}

// API configures the HTTP server of the API, the metrics and the web page.
type API struct {
	Listen               string         `toml:"listen"`
	RequestsPerSecondMax int            `toml:"requests_per_second_max"`
	TrustedProxies       []netip.Prefix `toml:"trusted_proxies"`
	SubscribersMax       int            `toml:"subscribers_max"`
	HistoryMiBMax        uint32         `toml:"history_mib_max"`
	HasTradingHistory    bool           `toml:"trading_history"`
}

// JoinHistoryPath returns the directory of the history. One without trading has its own, so that a complete one never gets hidden gaps.
func (c *Config) JoinHistoryPath() string {
	if c.API.HasTradingHistory {
		return filepath.Join(c.DataDirectory, "history")
	}
	return filepath.Join(c.DataDirectory, "funds-history")
}

// Peer configures the connections to other nodes.
type Peer struct {
	Listen   string   `toml:"listen"`
	Endpoint string   `toml:"endpoint"`
	Seeds    []string `toml:"seeds"`
}

// GetEndpoint returns the host:port that the node publishes on the ledger.
func (p *Peer) GetEndpoint() string {
	if p.Endpoint == "" {
		return p.Listen
	}
	return p.Endpoint
}

// Price names the sources that override the default price feed.
type Price struct {
	URL  string `toml:"url"`
	File string `toml:"file"`
}

// Snapshot lists the APIs that the node asks for a snapshot, besides its peers.
type Snapshot struct {
	URLs []string `toml:"urls"`
	// The intervals have no effect. They are accepted so that the files of earlier releases open.
	IntervalBlocks     uint64 `toml:"interval_blocks"`
	IntervalOperations uint64 `toml:"interval_operations"`
}

// Log configures the log on standard error.
type Log struct {
	Level  string `toml:"level"`
	Format string `toml:"format"`
}

// NewDefault returns the value of every setting that node.toml omits.
func NewDefault() *Config {
	return &Config{
		Version:       formatVersion,
		GenesisFile:   "genesis.json",
		KeyFile:       "signing.key",
		DataDirectory: "data",
		Ledger:        Ledger{URLs: []string{ledgerhttp.DefaultURL}},
		API:           API{Listen: "127.0.0.1:8700", RequestsPerSecondMax: 200, SubscribersMax: 10_000, HistoryMiBMax: 32 << 10, HasTradingHistory: true},
		Peer:          Peer{Listen: "127.0.0.1:8900"},
		Price:         Price{File: "prices.toml"},
		Log:           Log{Level: "info", Format: "text"},
	}
}

// Load reads and validates node.toml in directory, and resolves its relative paths against directory.
func Load(directory string) (*Config, error) {
	path := filepath.Join(directory, FileName)
	text, err := loadText(path)
	if err != nil {
		return nil, fmt.Errorf("load configuration: %w", err)
	}
	config, err := decodeConfig(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	paths := []*string{&config.GenesisFile, &config.KeyFile, &config.DataDirectory, &config.Price.File}
	for index := range config.PreviousKeyFiles {
		paths = append(paths, &config.PreviousKeyFiles[index])
	}
	for _, field := range paths {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return config, nil
}

func decodeConfig(text []byte) (*Config, error) {
	config := NewDefault()
	if err := decodeTOML(text, config); err != nil {
		return nil, err
	}
	if err := config.validate(findKeyLines(text)); err != nil {
		return nil, err
	}
	return config, nil
}

// Save validates config and atomically replaces node.toml in directory with its commented form.
func Save(directory string, config *Config) error {
	if err := config.validate(nil); err != nil {
		return err
	}
	text, err := config.encode()
	if err != nil {
		return err
	}
	return saveText(filepath.Join(directory, FileName), text)
}

//go:embed node.toml.tmpl
var templateText string

func (c *Config) encode() ([]byte, error) {
	formatSetting := func(key string, value any) (string, error) {
		line, err := toml.Marshal(map[string]any{key: value})
		return string(bytes.TrimSpace(line)), err
	}
	var text bytes.Buffer
	parsed := template.Must(template.New(FileName).Funcs(template.FuncMap{"setting": formatSetting}).Parse(templateText))
	err := parsed.Execute(&text, c)
	return text.Bytes(), err
}
