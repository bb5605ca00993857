package location

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestDeniedRequestNamesThePermissionAndIsNoAbsence(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_REGION", "eu-west-1")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(writer, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
	}))
	defer server.Close()
	for _, scheme := range []string{"s3+", ""} {
		_, err := archive.OpenBlocks(require.Value(Open(scheme + server.URL + "/bucket"))).LoadLatest(t.Context())
		require.ErrorContains(t, err, "s3:ListBucket")
		require.Equal(t, false, errors.Is(err, fs.ErrNotExist))
	}
	require.ErrorContains(t, require.Value(Open("s3+"+server.URL+"/bucket")).Save(t.Context(), "name", []byte{1}), "s3:PutObject")
}
