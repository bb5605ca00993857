package docstest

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

var (
	repository = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	citedTestPattern   = regexp.MustCompile("`(Test[A-Z]\\w+)")
	testPattern        = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

func listFiles(patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		paths = append(paths, require.Value(fs.Glob(repository, pattern))...)
	}
	return paths
}

// findInFile returns the first group of each match of pattern outside fenced code blocks.
func findInFile(filePath string, pattern *regexp.Regexp) (groups []string) {
	text := codeBlockPattern.ReplaceAll(require.Value(fs.ReadFile(repository, filePath)), nil)
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

// listAnchors returns the anchor that GitHub derives from each heading of page.
func listAnchors(page string) (anchors []string) {
	for _, heading := range findInFile(page, headingPattern) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksAndAnchorsResolve(t *testing.T) {
	for _, page := range listFiles("*.md", "docs/*.md", "journal/*.md") {
		for _, link := range findInFile(page, linkPattern) {
			if strings.Contains(link, "://") {
				continue
			}
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := page
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			_, err := fs.Stat(repository, target)
			if err != nil {
				t.Errorf("%s links to %s: %v", page, link, err)
			} else if hasAnchor && !slices.Contains(listAnchors(target), anchor) {
				t.Errorf("%s links to %s, but %s has no such heading", page, link, target)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for index, pattern := range map[string]string{"README.md": "docs/*.md", "journal/README.md": "journal/*.md"} {
		listed := []string{index}
		for _, link := range findInFile(index, linkPattern) {
			listed = append(listed, path.Join(path.Dir(index), link))
		}
		for _, page := range listFiles(pattern) {
			if !slices.Contains(listed, page) {
				t.Errorf("%s has no link to %s", index, page)
			}
		}
	}
}

func TestCitedTestsExist(t *testing.T) {
	var testNames []string
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "devnet", "web"}, filePath):
			return fs.SkipDir
		case strings.HasSuffix(filePath, "_test.go"):
			testNames = append(testNames, findInFile(filePath, testPattern)...)
		}
		return nil
	}))
	for _, page := range listFiles("*.md", "docs/*.md") {
		for _, name := range findInFile(page, citedTestPattern) {
			if !slices.Contains(testNames, name) {
				t.Errorf("%s cites %s, which does not exist", page, name)
			}
		}
	}
}
