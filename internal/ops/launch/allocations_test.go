package launch

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var (
	defaultCatalog = protocol.NewDefaultCatalog()
	// addressNames expands the placeholders in the test files.
	addressNames = strings.NewReplacer("$alice", alice.String(), "$bob", bob.String(), "$Bob", "K"+bob.String()[1:])
)

func decodeTestFile(text, decimalSeparator string) ([]protocol.Allocation, error) {
	return decodeAllocations(strings.NewReader(addressNames.Replace(text)), "", &defaultCatalog, decimalSeparator)
}

var equivalentFiles = map[string]string{
	"clean":                 "address,KAL,ORE\n$alice,1234.5,0\n$bob,100000,2\n",
	"semicolons and commas": "\ufeffsep=;\r\nAddress;kal;Ore\r\n$alice;1.234,5;\r\n$Bob;100.000;2,00\r\n;;\r\n",
	"tabs and spaces":       "ORE\tOwner address\tKAL\r\t$alice\t1\u00a0234,5\r2\t $bob\u200b\t100 000",
	"quoted groups":         "address, KAL, ORE\n$alice, \"1,234.50\", -\n$bob, \"1,00,000\", +2\n",
	"titles, notes and total": "The \"final\" list, 5\" wide\n\n,#,address,KAL,ORE,note\n" +
		",1,$alice,1'234.5,,\"two\nlines\"\n,2,$bob,100000,2,sum\n,,Total,101234.5,2\n",
	"exact exponents":   "address,KAL,ORE\n$alice,1.2345E+03,0e-2\n$bob,1.000000E+05,2.000E+00\n",
	"address in a note": "address,KAL,ORE,referrer\n$alice,1234.5,,$bob\n$bob,100000,2,$alice\nTotal,,2\n",
	"joined files":      "address|KAL|ORE\n$alice|1234.5\naddress|KAL|ORE\n$bob|100000|2\n",
}

func TestSpreadsheetConventionsGiveOneResult(t *testing.T) {
	expected := []protocol.Allocation{
		{Owner: alice, Balances: []uint64{0, 0, 1_234_500, 0, 0}},
		{Owner: bob, Balances: []uint64{0, 0, 100_000_000, 2_000, 0}},
	}
	for name, text := range equivalentFiles {
		t.Run(name, func(t *testing.T) {
			utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
				addressNames.Replace(text))
			for _, encoded := range []string{text, utf16Text} {
				actual, decodeErr := decodeTestFile(encoded, "")
				if err != nil || decodeErr != nil {
					t.Fatal(err, decodeErr)
				}
				require.Equal(t, expected, actual)
			}
		})
	}
}

func TestDecimalSeparatorResolvesAnAmbiguousNumber(t *testing.T) {
	for separator, expected := range map[string]uint64{".": 1_234, ",": 1_234_000} {
		allocations, err := decodeTestFile("address,KAL\n$alice,1.234", separator)
		if err != nil {
			t.Fatal(err)
		}
		require.Equal(t, expected, allocations[0].Balances[defaultCatalog.BondAsset])
	}
}

func TestAllocationErrorsNameTheLineAndValue(t *testing.T) {
	for text, expected := range map[string]string{
		"address,KAL\n$alice,5\n$bob,1.234":            `line 3: "1.234" is ambiguous; pass --decimal-separator . to read it as 1.234, or`,
		"address;KAL\n$alice;12,500":                   `line 2: "12,500" is ambiguous`,
		"address;KAL\n$alice;1.5\n$bob;2,5":            `"1.5" on line 2 and "2,5" on line 3 use different decimal separators`,
		"address,KAL\n$alice,1,000":                    `line 2: cell "000" is beyond the header's 2 columns`,
		"address,KAL,note\n$alice,1,000":               `line 2: column "note" holds the number "000"`,
		"address,KAL,bonus\n$alice,1,5 ORE":            `line 2: column "bonus" holds the number "5 ORE"`,
		"address,KAL,note\n$alice,1,\"\n$bob,2,\"":     `line 2: the quoted cell in column "note" contains another row`,
		"address,KAL,OER\n$alice,1,2":                  `line 2: column "OER" holds the number "2"`,
		"address,KAL\n$alice,1.23E+11":                 `line 2: KAL is "1.23E+11"`,
		"address,KAL\n$alice,-5":                       `line 2: KAL is "-5"`,
		"address,KAL\n\n$alice,0.0001":                 `line 3: KAL: amount "0.0001" has more than 3 decimals`,
		"address,KAL\n$alice,1\n$bob,1\n$alice,1":      "line 4: address $alice is also on line 2",
		"address,KAL\n$aliceq,1":                       "line 2: address",
		"address,KAL\n,1":                              "line 2: address",
		"address,KAL\n$alice,1\nTotal,2":               "line 3: the total of KAL is 2.000, but the rows above it sum to 1.000",
		"address,KAL,note\n$alice,1,\"open\n$bob,1,":   "line 2",
		"$alice,1\naddress,KAL\n$bob,1":                "line 1 has an address, but the header is on line 2",
		"address,KAL,ORE\n$alice,1,2\naddress,ORE,KAL": `line 3: KAL is "ORE"`,
		"address,KAL,kal":                              `line 1: column "kal" appears twice`,
		"address,USD":                                  "line 1: USD is a coin",
		"address,asset,amount":                         "line 1: no column is named after a token",
		"address,KAL":                                  "no allocation follows the header",
		"$alice,1":                                     "found no header row",
	} {
		t.Run(expected, func(t *testing.T) {
			_, err := decodeTestFile(text, "")
			require.ErrorContains(t, err, addressNames.Replace(expected))
		})
	}
}

func TestNoHolderOrDigitIsDroppedSilently(t *testing.T) {
	for text, expected := range map[string]string{
		"address,group,KAL\n$alice,\",200\n$bob,\",400":        "line 3 has the address $bob",
		"group,address,name,KAL\n\",$alice,Al,2\n\",$bob,Bo,4": "line 2 has the address $alice",
		"address,name,KAL,group\n$alice,Al,2,\"\n$Bob,Bo,4,\"": "line 3 has the address $Bob",
		"address, KAL, group\n$alice, 200, \"\n$bob, 400, \"":  "line 3 has the address $bob",
		"address,ORE,KAL,group\n$alice,-,2,\"\n$bob,-,4,\"":    "line 3 has the address $bob",
		"address;KAL\n$alice;100\naddress,KAL\n$bob,400":       "line 2 has an address, but the header is on line 3",
		"address,KAL,note\n$alice,1,\n$bobq,1,total":           "line 3 has the address $bob",
		"address,KAL\n$alice,1\nTotal,0":                       "line 3: the total of KAL is 0.000",
		"address,KAL\n$alice,1\nTotal,-":                       "line 3: the total of KAL is 0.000",
		"address,KAL\n$alice,1.23457E+05":                      `line 2: KAL is "1.23457E+05"`,
		"address,KAL,id\n$alice,1,500":                         `line 2: "1,500" may be one number or two cells`,
	} {
		t.Run(expected, func(t *testing.T) {
			_, err := decodeTestFile(text, "")
			require.ErrorContains(t, err, addressNames.Replace(expected))
		})
	}
}

func FuzzDecodeAllocations(f *testing.F) {
	for _, text := range equivalentFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		allocations, err := decodeTestFile(text, "")
		if err != nil {
			return
		}
		clean := "address,KAL,ORE,ASH"
		for _, allocation := range allocations {
			clean += fmt.Sprint("\n", allocation.Owner)
			for _, amount := range allocation.Balances[defaultCatalog.BondAsset:] {
				clean += "," + protocol.FormatAmount(amount, 3)
			}
		}
		again, err := decodeTestFile(clean, ".")
		if err != nil {
			t.Fatal(err)
		}
		require.Equal(t, allocations, again)
	})
}

func TestNumberSplitByUnquotedCommasIsRefused(t *testing.T) {
	catalog := protocol.NewDefaultCatalog()
	for cells, isSplit := range map[string]bool{
		"1,000,000": true, "2,500,000": true, "1,050.5,": true, "1,250": true, "1,250,,": true, "12,5,,": true,
		"100,200,300": false, "1000,0,0": false, "5000,20": false, `"1,000,000",0,0.5`: false,
	} {
		text := "address,KAL,ORE,ASH\n" + ledger.Address{1}.String() + "," + cells + "\n"
		_, err := decodeAllocations(strings.NewReader(text), "", &catalog, "")
		if (err != nil) != isSplit || isSplit && !strings.Contains(err.Error(), "line 2: ") {
			t.Errorf("row %s gave the error %v", cells, err)
		}
	}
}
