package location

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestLocationIsDescribedWithoutItsCredentials(t *testing.T) {
	for text, expected := range map[string]string{
		"my archive/2026":                    "my archive/2026",
		"http://name:secret@127.0.0.1:1/key": "http://127.0.0.1:1",
		"s3+http://127.0.0.1:1/bucket/a/b/":  "s3+http://127.0.0.1:1/bucket/a/b",
	} {
		require.Equal(t, expected, require.Value(Open(text)).String())
	}
}

func TestInvalidLocationIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                    "archive is empty",
		"s3://bucket/prefix":                  "s3+https://HOST/BUCKET/PREFIX",
		"http://127.0.0.1:1/?token=secret":    "without a query",
		"s3+http://127.0.0.1:1":               "names bucket",
		"s3+http://a:secret@127.0.0.1:1/name": "AWS_ACCESS_KEY_ID",
		"location.go":                         "is a file",
	} {
		_, err := Open(text)
		require.ErrorContains(t, err, expected)
	}
}
