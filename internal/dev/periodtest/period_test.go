package periodtest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const blockCountsPath = "testdata/block_counts.txt"

var (
	productDirectories = []string{
		"api", "client", "ledger", "proof", "protocol", "web/client/src", "web/page/src",
		"internal/cli", "internal/controller", "internal/core", "internal/ledgersim", "internal/node", "internal/ops",
	}
	// constantPattern captures the name of a Go or TypeScript constant that counts blocks, if its value has a number.
	constantPattern = regexp.MustCompile(
		`(?m)^(?:\t|\t*(?:export )?const )(\w*(?:[Bb]locks|BLOCKS|[a-z]BlockCount|_BLOCK_COUNT)\w*)(?: +\w+)? += (?:[^/\n]*[ (])?\d`)
	// offsetPattern captures a height plus, minus or modulo a number above 3. The depth of forks explains smaller ones.
	offsetPattern = regexp.MustCompile(`(?m)^[^/\n]*?(\w*[Hh]eight ?[-+%] ?(?:[4-9]|\d[\d_]+))\b`)
)

func findBlockCounts(source string) (names []string) {
	for _, match := range slices.Concat(constantPattern.FindAllStringSubmatch(source, -1), offsetPattern.FindAllStringSubmatch(source, -1)) {
		names = append(names, strings.ReplaceAll(match[1], " ", ""))
	}
	return names
}

func TestBlockCountsAreFoundInBothLanguages(t *testing.T) {
	require.Equal(t, []string{"graceBlocks", "LagBlocksMax", "IDLE_BLOCKS", "height+100"}, findBlockCounts(`
const graceBlocks = 2 * otherBlocks
const (
	LagBlocksMax uint64 = ledger.FinalityDepth + 10
	finalBlocks = ledger.FinalityDepth // Over 1.
	graceMs = 6_000
)
export const IDLE_BLOCKS = 20;
	isDue := r.height+100 > deadline && r.height+1 > 0 // Unlike height+200.`))
}

// A period in milliseconds that ledger.Profile.CountBlocks converts lasts equally long in every profile, to within a block.
// A fixed number of blocks does not, so each one needs a reason.
func TestEveryFixedBlockCountHasAReason(t *testing.T) {
	hasReason := map[string]bool{}
	for line := range strings.Lines(string(require.Value(os.ReadFile(blockCountsPath)))) {
		key, reason, _ := strings.Cut(line, ":")
		hasReason[key] = strings.TrimSpace(reason) != ""
	}
	root := os.DirFS("../../..")
	for _, directory := range productDirectories {
		require.NoError(t, fs.WalkDir(root, directory, func(filePath string, _ fs.DirEntry, err error) error {
			isSource := slices.Contains([]string{".go", ".ts", ".tsx"}, path.Ext(filePath))
			if err != nil || !isSource || strings.HasSuffix(filePath, "_test.go") || strings.HasSuffix(path.Dir(filePath), "test") {
				return err
			}
			for _, name := range findBlockCounts(string(require.Value(fs.ReadFile(root, filePath)))) {
				if key := path.Dir(filePath) + " " + name; !hasReason[key] {
					t.Errorf("%s: %s is a fixed number of blocks. Convert a duration with Profile.CountBlocks, or add %q and a reason to %s",
						filePath, name, key+":", blockCountsPath)
				}
			}
			return nil
		}))
	}
}
