package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const fileBytesMax = 64 << 10

// urlTailPattern matches a line from the "=" of a URL setting, or from the "//" of a URL, to its end.
var urlTailPattern = regexp.MustCompile(`(?i)(urls?\s*=|//).*`)

// loadText reads a text file as UTF-8, or in the encoding that its byte order mark names.
func loadText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := fileio.ReadBoundedText(file, fileBytesMax)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// saveText replaces a file atomically. Only its owner can read it, since a URL may hold credentials.
func saveText(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return fileio.Save(path, text, 0o600)
}

// decodeTOML decodes text into destination. Its error quotes the offending line up to
// its first URL, which may hold credentials.
func decodeTOML(text []byte, destination any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(destination)
	decodeError, found := errors.AsType[*toml.DecodeError](err)
	if !found {
		return err
	}
	problem := strings.TrimPrefix(decodeError.Error(), "toml: ")
	if _, isUnknownKey := errors.AsType[*toml.StrictMissingError](err); isUnknownKey {
		problem = fmt.Sprintf("key %.80q is unknown", strings.Join(decodeError.Key(), "."))
	}
	lines := bytes.Split(text, []byte("\n"))
	lineNumber, _ := decodeError.Position()
	line := urlTailPattern.ReplaceAll(bytes.TrimSpace(lines[lineNumber-1]), []byte("$1..."))
	return fmt.Errorf("line %d: %#.120q: %s", lineNumber, line, problem)
}

// findKeyLines returns the line number of each dotted, lowercase key of a valid TOML document.
func findKeyLines(text []byte) map[string]int {
	var parser unstable.Parser
	parser.Reset(text)
	lineNumbers := map[string]int{}
	tablePrefix := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		var lineNumber int
		for iterator := expression.Key(); iterator.Next(); {
			parts = append(parts, strings.ToLower(string(iterator.Node().Data)))
			lineNumber = parser.Shape(iterator.Node().Raw).Start.Line
		}
		if expression.Kind == unstable.KeyValue {
			lineNumbers[tablePrefix+strings.Join(parts, ".")] = lineNumber
		} else {
			tablePrefix = strings.Join(parts, ".") + "."
		}
	}
	return lineNumbers
}
