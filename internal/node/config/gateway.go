package config

import (
	"os"
	"path/filepath"
)

// NewGatewayDefault returns the default settings of a gateway, which has flags instead of a node.toml.
func NewGatewayDefault() *Config {
	config := NewDefault()
	config.IsGateway, config.Price.File = true, ""
	config.API.SubscribersMax = 30_000
	return config
}

// PrepareGatewayDirectory validates config and points it at directory. It creates the key with which the gateway
// attests its state hashes, unless that exists. No bond or funds depend on that key, so an unreadable one is renamed and replaced.
func PrepareGatewayDirectory(directory string, config *Config) error {
	config.KeyFile, config.DataDirectory = filepath.Join(directory, "gateway.key"), filepath.Join(directory, "data")
	if err := config.validate(nil); err != nil {
		return err
	}
	config.Peer.Listen = "127.0.0.1:0" // No node dials a gateway.
	_, err := ensureKey(config.KeyFile)
	if err != nil && os.Rename(config.KeyFile, config.KeyFile+".unreadable") == nil {
		_, err = ensureKey(config.KeyFile)
	}
	return err
}
