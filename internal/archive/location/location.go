package location

import (
	"fmt"
	"os"
	"strings"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

// Syntax describes the argument of Open.
const Syntax = "a directory, an http(s) URL, or s3+https://HOST/BUCKET/PREFIX"

// Open returns the store that text names. It makes no request.
func Open(text string) (archive.Store, error) {
	if endpointURL, isS3 := strings.CutPrefix(text, "s3+"); isS3 && httpclient.IsBaseURL(endpointURL) {
		return openBucket(endpointURL)
	}
	if httpclient.IsBaseURL(text) {
		return archive.NewWebStore(text), nil
	}
	if strings.Contains(text, "://") {
		return nil, fmt.Errorf("archive is %s, expected %s, without a query", httpclient.RedactURL(text), Syntax)
	}
	if text == "" {
		return nil, fmt.Errorf("archive is empty, expected %s", Syntax)
	}
	if info, err := os.Stat(text); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("archive %s is a file, expected %s", text, Syntax)
	}
	return archive.Directory(text), nil
}
