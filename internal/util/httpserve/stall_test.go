package httpserve

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

type pipedResponse struct {
	*httptest.ResponseRecorder
	pipe io.Writer
}

func (r pipedResponse) Write(content []byte) (int, error) { return r.pipe.Write(content) }

func TestManySmallStalledTransfersDoNotEvictALargerOne(t *testing.T) {
	const capacity = 4 * smallHolderDivisor
	for _, isUpload := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(capacity)
			for index := range capacity {
				reader, writer := io.Pipe()
				defer reader.Close()
				go func() {
					if isUpload {
						_ = budget.ServeUpload(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", reader), strconv.Itoa(index), 1, nil)
						return
					}
					_ = budget.WriteDownload(pipedResponse{httptest.NewRecorder(), writer}, strconv.Itoa(index), 1, func(output io.Writer) error {
						_, err := output.Write([]byte{0})
						return err
					})
				}()
			}
			time.Sleep(stallTimeout)
			budget.Reserve("larger", 4, func() { t.Error("the larger reservation was evicted") })
		})
	}
}

func TestBufferedUploadCanBeSentAgain(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("body"))
	require.NoError(t, NewBudget(4).ServeUpload(httptest.NewRecorder(), request, "client", 4, func(buffered *http.Request) {
		require.Equal(t, "body", string(require.Value(io.ReadAll(buffered.Body))))
		require.Equal(t, true, buffered.GetBody != nil)
		require.Equal(t, "body", string(require.Value(io.ReadAll(require.Value(buffered.GetBody())))))
	}))
}
