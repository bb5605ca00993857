package web

import (
	"embed"
	"io/fs"
)

// The committed dist/.gitignore makes the pattern match when the page is not built, so that the
// module builds with Go alone.
//
//go:embed all:dist
var embedded embed.FS

// GetPage returns the files of the page, with index.html at the root. If the page was not built
// before this binary, opening any of them fails with fs.ErrNotExist.
func GetPage() fs.FS {
	page, _ := fs.Sub(embedded, "dist/page") // Sub fails only for an invalid path.
	return page
}
