package overlaytest

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// Edit replaces the only occurrence of Original in the file at Path, which is relative to the test's package.
type Edit struct{ Path, Original, Replacement string }

// Save returns the path of a go build overlay that applies edits in order.
func Save(t testing.TB, edits []Edit) string {
	saveFile := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "content")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	replacements := map[string]string{}
	for _, edit := range edits {
		path := require.Value(filepath.Abs(edit.Path))
		source := string(require.Value(os.ReadFile(cmp.Or(replacements[path], path))))
		if count := strings.Count(source, edit.Original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the planted bug", edit.Path, count, edit.Original)
		}
		replacements[path] = saveFile([]byte(strings.Replace(source, edit.Original, edit.Replacement, 1)))
	}
	return saveFile(require.Value(json.Marshal(map[string]any{"Replace": replacements})))
}
