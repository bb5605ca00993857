package config

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var configComparison = cmp.Options{cmpopts.EquateEmpty(), cmpopts.EquateComparable(netip.Prefix{})}

func writeFile(t *testing.T, name, text string) (directory string) {
	t.Helper()
	directory = t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestSaveThenLoadPreservesEverySetting(t *testing.T) {
	expected := &Config{
		Version: formatVersion, GenesisFile: "/etc/it's.json", GenesisHash: strings.Repeat("ab", 32), KeyFile: "/k",
		PreviousKeyFiles: []string{"/old"}, DataDirectory: "/d", WaitForFinality: true, EpochMin: 3,
		Ledger: Ledger{URLs: []string{"https://mirror.example", "http://origin.example:1"}},
		API: API{
			Listen: "0.0.0.0:1", RequestsPerSecondMax: 7, SubscribersMax: 8, HistoryMiBMax: 9,
			TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		},
		Peer:  Peer{Listen: "[::]:2", Endpoint: "node.example:2", Seeds: []string{"seed.example:3"}},
		Price: Price{URL: "https://prices.example/?key=1", File: "/p"},
		Log:   Log{Level: "debug", Format: "json"},
	}
	directory := t.TempDir()
	if err := Save(directory, expected); err != nil {
		t.Fatal(err)
	}
	actual, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, actual, configComparison); difference != "" {
		t.Error(difference)
	}
}

// A devnet saves each node's file at every start, and a node under old rules tells the user to return to that release.
func TestDefaultFileHasOnlyTheKeysOfTheUpgradeRelease(t *testing.T) {
	upgradeReleaseKeys := strings.Fields(`version genesis_file genesis_hash key_file previous_key_files data_directory wait_for_finality
		ledger.urls api.listen api.requests_per_second_max api.trusted_proxies api.subscribers_max api.history_mib_max
		peer.listen peer.endpoint peer.seeds price.file price.url snapshot.urls log.level log.format`)
	text, err := NewDefault().encode()
	if err != nil {
		t.Fatal(err)
	}
	keys := slices.Sorted(maps.Keys(findKeyLines(text)))
	if difference := cmp.Diff(slices.Sorted(slices.Values(upgradeReleaseKeys)), keys); difference != "" {
		t.Error(difference)
	}
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	directory := writeFile(t, FileName, "\ufeff# saved on Windows\r\n\r\n[Log]\r\nLevel = \"warn\"\r\n")
	actual, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	expected := NewDefault()
	expected.Log.Level = "warn"
	expected.GenesisFile = filepath.Join(directory, "genesis.json")
	expected.KeyFile = filepath.Join(directory, "signing.key")
	expected.DataDirectory = filepath.Join(directory, "data")
	expected.Price.File = filepath.Join(directory, "prices.toml")
	if difference := cmp.Diff(expected, actual, configComparison); difference != "" {
		t.Error(difference)
	}
}

func TestLoadErrorNamesLineKeyAndValue(t *testing.T) {
	for _, testCase := range []struct{ text, expected string }{
		{"version = 2", "line 1: version is 2, expected 1"},
		{"\n[api]\nlisen = 'x'", "line 3: `lisen = 'x'`: key \"api.lisen\" is unknown"},
		{"[apu]\nlisten = 'x'", "line 1: `[apu]`: key \"apu\" is unknown"},
		{"wait_for_finality = 'yes'", "line 1: `wait_for_finality = 'yes'`"},
		{"[api]\ntrusted_proxies = ['10.0.0.1']", "line 2: `trusted_proxies = ['10.0.0.1']`"},
		{"[api]\ntrusted_proxies = ['']", `line 2: api.trusted_proxies is "", expected`},
		{"[api]\nlisten = '127.0.0.1:70000'", `line 2: api.listen is "127.0.0.1:70000", expected host:port`},
		{"ledger.urls = ['ledger.example:80']", `line 1: ledger.urls is "(invalid URL)", expected a URL`},
		{"ledger.urls = ['htp://a:secret@ledger.example/secret']", `line 1: ledger.urls is "htp://ledger.example", expected a URL`},
		{"ledger.urls = 'https://ledger.example/secret'", "line 1: `ledger.urls =...`"},
		{"price.uri = 'https://a:secret@price.example'", "line 1: `price.uri = 'https://...`"},
		{"snapshot.urls = ['node.example/secret']", `line 1: snapshot.urls is "(invalid URL)"`},
		{"[ledger]\nurls = []", "line 2: ledger.urls is a list of 0"},
		{"[peer]\nlisten = '0.0.0.0:1'", "unless peer.endpoint is set"},
		{"[peer]\nendpoint = '[::]:1'", `line 2: peer.endpoint is "[::]:1"`},
		{"genesis_hash = 'abc'", `line 1: genesis_hash is "abc"`},
		{"[snapshot]\ninterval_blocks = -1", "line 2: `interval_blocks = -1`"},
		{"[log]\nlevel = 'loud'\nformat = 'xml'", `line 3: log.format is "xml"`},
		{"key_file = 'a'\nkey_file = 'b'", "key_file"},
		{"key_file = signing.key", "line 1: `key_file = signing.key`"},
		{strings.Repeat("#", fileBytesMax+1), "more than 65536 bytes"},
	} {
		_, err := Load(writeFile(t, FileName, testCase.text))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("Load(%.60q) returned %v, expected an error with %q", testCase.text, err, testCase.expected)
		}
	}
}

func TestLoadPricesKeepsDecimalText(t *testing.T) {
	text := "\"KAL/COIN\" = \"4.25\"\n'ORE/USD' = 1.005\n'ASH/USD' = 3"
	path := filepath.Join(writeFile(t, "prices.toml", text), "prices.toml")
	expected := map[string]string{"KAL/COIN": "4.25", "ORE/USD": "1.005", "ASH/USD": "3"}
	for range 2 { // The second iteration reads what SavePrices wrote.
		actual, err := LoadPrices(path)
		if err != nil || !cmp.Equal(expected, actual) {
			t.Fatalf("LoadPrices returned %v, %v, expected %v", actual, err, expected)
		}
		if err := SavePrices(path, actual); err != nil {
			t.Fatal(err)
		}
	}
	if prices, err := LoadPrices(path + ".missing"); err != nil || len(prices) != 0 {
		t.Errorf("LoadPrices of a missing file returned %v, %v", prices, err)
	}
}

func FuzzDecodeConfig(f *testing.F) {
	text, err := NewDefault().encode()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Add([]byte("peer = {seeds = ['a:1']}\n[[log]]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		expected, err := decodeConfig(text)
		if err != nil {
			return
		}
		text, err = expected.encode()
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := decodeConfig(text); err != nil || !cmp.Equal(expected, actual, configComparison) {
			t.Fatalf("round trip returned %+v, %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzDecodePrices(f *testing.F) {
	f.Add([]byte(`"KAL/COIN" = 4.25`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if prices, err := decodePrices(text); (prices == nil) == (err == nil) {
			t.Fatalf("decodePrices returned %v, %v", prices, err)
		}
	})
}
