package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	ledgerURLsMax = 8
	seedsMax      = 32

	expectedHostPort = "host:port with a port from 1 to 65535"
	expectedURL      = "a URL that starts with http:// or https://"
)

// validator collects every invalid setting, so that one start reports them all.
type validator struct {
	lineNumbers map[string]int
	problems    []error
}

func (v *validator) checkSetting(key string, value any, isValid bool, expected string) {
	if isValid {
		return
	}
	problem := fmt.Errorf("%s is %v, expected %s", key, value, expected)
	if lineNumber, found := v.lineNumbers[key]; found {
		problem = fmt.Errorf("line %d: %w", lineNumber, problem)
	}
	v.problems = append(v.problems, problem)
}

func (v *validator) checkText(key, value string, isValid func(string) bool, expected string) {
	v.checkSetting(key, fmt.Sprintf("%.120q", value), isValid(value), expected)
}

func (v *validator) checkOptionalText(key, value string, isValid func(string) bool, expected string) {
	if value != "" {
		v.checkText(key, value, isValid, expected)
	}
}

// checkURL quotes no path, query or credential, any of which may hold a secret.
func (v *validator) checkURL(key, value string) {
	v.checkSetting(key, fmt.Sprintf("%.120q", httpclient.RedactURL(value)), isHTTPURL(value), expectedURL)
}

func checkPositive[Number int | uint32 | uint64](v *validator, key string, value Number) {
	v.checkSetting(key, value, value > 0, "at least 1")
}

func (c *Config) validate(lineNumbers map[string]int) error {
	v := &validator{lineNumbers: lineNumbers}
	v.checkSetting("version", c.Version, c.Version == formatVersion, fmt.Sprint(formatVersion))
	v.checkText("genesis_file", c.GenesisFile, isNotEmpty, "a path")
	v.checkOptionalText("genesis_hash", c.GenesisHash, isHash, "64 hexadecimal digits")
	v.checkText("key_file", c.KeyFile, isNotEmpty, "a path")
	v.checkText("data_directory", c.DataDirectory, isNotEmpty, "a path")
	expectedName := fmt.Sprintf("at most %d lowercase letters, digits and hyphens", protocol.LocationNameBytesMax)
	v.checkText("region", c.Region, protocol.IsLocationName, expectedName)
	v.checkText("provider", c.Provider, protocol.IsLocationName, expectedName)

	urlCount := len(c.Ledger.URLs)
	v.checkSetting("ledger.urls", fmt.Sprintf("a list of %d", urlCount), urlCount > 0 && urlCount <= ledgerURLsMax,
		fmt.Sprintf("1 to %d URLs", ledgerURLsMax))
	for _, ledgerURL := range c.Ledger.URLs {
		v.checkURL("ledger.urls", ledgerURL)
	}
	v.checkOptionalText("ledger.producer_key", c.Ledger.ProducerKey, isHash, "64 hexadecimal digits")

	v.checkText("api.listen", c.API.Listen, isHostPort, expectedHostPort)
	checkPositive(v, "api.requests_per_second_max", c.API.RequestsPerSecondMax)
	checkPositive(v, "api.subscribers_max", c.API.SubscribersMax)
	checkPositive(v, "api.history_mib_max", c.API.HistoryMiBMax)
	for _, prefix := range c.API.TrustedProxies { // The decoder accepts no other invalid text.
		v.checkSetting("api.trusted_proxies", `""`, prefix.IsValid(), "an address range such as 10.0.0.0/8")
	}
	v.checkPeer(&c.Peer)
	if c.Price.URL != "" {
		v.checkURL("price.url", c.Price.URL)
	}
	v.checkSetting("snapshot.urls", fmt.Sprintf("a list of %d", len(c.Snapshot.URLs)), len(c.Snapshot.URLs) <= seedsMax,
		fmt.Sprintf("at most %d", seedsMax))
	for _, nodeURL := range c.Snapshot.URLs {
		v.checkURL("snapshot.urls", nodeURL)
	}
	v.checkText("log.level", c.Log.Level, isOneOf("debug", "info", "warn", "error"), "debug, info, warn or error")
	v.checkText("log.format", c.Log.Format, isOneOf("text", "json"), "text or json")
	return errors.Join(v.problems...)
}

func (v *validator) checkPeer(peer *Peer) {
	v.checkText("peer.listen", peer.Listen, isHostPort, expectedHostPort)
	if peer.Endpoint == "" && isHostPort(peer.Listen) {
		v.checkText("peer.listen", peer.Listen, isDialable, "an address that peers can dial unless peer.endpoint is set")
	}
	v.checkOptionalText("peer.endpoint", peer.Endpoint, isDialable, "a host:port that peers can dial")
	v.checkSetting("peer.seeds", fmt.Sprintf("a list of %d", len(peer.Seeds)), len(peer.Seeds) <= seedsMax,
		fmt.Sprintf("at most %d", seedsMax))
	for _, seed := range peer.Seeds {
		v.checkText("peer.seeds", seed, isDialable, expectedHostPort)
	}
}

func isNotEmpty(text string) bool { return text != "" }

func isHash(text string) bool { return new(ledger.Hash).UnmarshalText([]byte(text)) == nil }

func isHostPort(text string) bool { return protocol.ValidateEndpoint(text) == nil }

func isDialable(text string) bool {
	host, _, err := net.SplitHostPort(text)
	return err == nil && isHostPort(text) && !net.ParseIP(host).IsUnspecified()
}

func isHTTPURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Hostname() != ""
}

func isOneOf(values ...string) func(string) bool {
	return func(text string) bool { return slices.Contains(values, text) }
}
