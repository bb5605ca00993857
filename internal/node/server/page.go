package server

import (
	"cmp"
	"fmt"
	"io/fs"
	"net/http"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const pageNotBuiltText = `This Kaldera node is running, but its binary was built without the web page.

To get the page, install Node.js, run "make build" in the source tree and restart the node with that
binary. A release archive includes the page.

The API does not need the page: see /v1/status and /openapi.json.
`

// servePage serves the web page, and answers every request that matches no other route.
func (s *Server) servePage(writer http.ResponseWriter, request *http.Request) error {
	name := cmp.Or(strings.TrimPrefix(request.URL.Path, "/"), "index.html")
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Referrer-Policy", "no-referrer")
	switch {
	case isRead && s.hasPageFile(name):
		header.Set("Cache-Control", "no-cache")
		if strings.HasPrefix(name, "assets/") { // The name of such a file holds a hash of its content.
			header.Set("Cache-Control", "public, max-age=31536000, immutable")
		}
		http.ServeFileFS(writer, request, s.options.Page, name)
	case isRead && name == "index.html":
		header.Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprint(writer, pageNotBuiltText)
	case name == "index.html" || s.hasPageFile(name):
		header.Set("Allow", "GET, HEAD")
		fallthrough
	case httpserve.SetAllowHeader(writer, request, s.mux):
		return render.NewError(api.CodeMethodNotAllowed, "the method is %.16s, but this path takes %s", request.Method, header.Get("Allow"))
	default:
		// The path may start with a token of the client's node URL, and clients print this text.
		return render.NewError(api.CodeNotFound, "no route matches %.16s and this path; /openapi.json lists the routes", request.Method)
	}
	return nil
}

func (s *Server) hasPageFile(name string) bool {
	if s.options.Page == nil {
		return false
	}
	info, err := fs.Stat(s.options.Page, name)
	return err == nil && !info.IsDir()
}
