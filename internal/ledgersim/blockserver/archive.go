package blockserver

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"regexp"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// ArchivePattern is the route of ServeArchiveFile.
const ArchivePattern = "GET " + archive.LedgerPath + "{name...}"

const (
	// archiveRequestsMax bounds the rate at which clients can make the server ask its archive, which may charge for each request.
	archiveRequestsMax = 4
	// archiveTransferBytes is the share of downloadBytesMax that one file in transit takes. It bounds the open downloads.
	archiveTransferBytes = 2 << 20
)

// seriesFilePattern matches the files of every archive.Series, so that no other object of a bucket becomes public.
var seriesFilePattern = regexp.MustCompile(`^(blocks|snapshots/[0-9a-f]{64}|audits/[0-9a-f]{64}/\d{1,6})/(latest\.json|\d{6}/(index\.json|\d{12}\.zst))$`)

// ServeArchiveFile passes on a file of the first archive that has it, with the priority of an old block. So nodes and audits need only
// the ledger's URL. They verify the file.
func (r Routes) ServeArchiveFile(writer http.ResponseWriter, request *http.Request) {
	name, statusCode := request.PathValue("name"), http.StatusNotFound
	if seriesFilePattern.MatchString(name) {
		for _, source := range r.feed.ListArchives() {
			err := r.forwardArchiveFile(writer, request, source, name)
			if err == nil {
				return
			}
			if !errors.Is(err, fs.ErrNotExist) {
				statusCode = http.StatusServiceUnavailable
			}
		}
	}
	httpapi.WriteError(writer, httpapi.NewStatusError(statusCode, "no archive of this server has supplied the file %.200q", name))
}

// forwardArchiveFile returns an error only if it has sent nothing.
func (r Routes) forwardArchiveFile(writer http.ResponseWriter, request *http.Request, source archive.Store, name string) error {
	if err := r.archiveRequests.Acquire(request.Context(), 1); err != nil {
		return err
	}
	input, err := archive.OpenFile(request.Context(), source, name)
	if r.archiveRequests.Release(1); err != nil {
		return err
	}
	defer input.Close()
	response := r.newResponse(writer, request, blockQuery{})
	defer response.Close()
	class := response.client.SelectBlockClass(ledger.FinalityDepth+1, r.encoder.getProfile())
	err = response.writeDownload(class, archiveTransferBytes, func(output io.Writer) error {
		_, err := io.Copy(output, io.LimitReader(input, archive.FileBytesMax))
		return err
	})
	if err != nil {
		panic(http.ErrAbortHandler) // The response must not look complete.
	}
	return nil
}

// ListHeaders answers GET /v1/headers.
func (r Routes) ListHeaders(request *http.Request) (page ledgerapi.HeaderPage, _ error) {
	firstHeight, heightErr := httpapi.ParseUintParameter("from", request.URL.Query().Get("from"), 0)
	count, countErr := httpapi.ParseUintParameter("count", request.URL.Query().Get("count"), 1)
	switch finalHeight := r.feed.GetTip()[0].Height; {
	case heightErr != nil || countErr != nil:
		return page, errors.Join(heightErr, countErr)
	case count == 0 || count > ledgerapi.HeaderPageLengthMax:
		return page, httpapi.NewStatusError(http.StatusBadRequest, "count is %d, expected 1 to %d", count, ledgerapi.HeaderPageLengthMax)
	case firstHeight > finalHeight || count-1 > finalHeight-firstHeight:
		return page, httpapi.NewStatusError(http.StatusNotFound, "the last final block is %d: %w", finalHeight, store.ErrNotFound)
	}
	page.FirstStoredHeight = r.feed.Chain.GetFirstHeight()
	for height := firstHeight; height < firstHeight+count; height++ {
		signed, err := r.feed.Chain.LoadSignedHeader(height)
		if err != nil {
			return page, err
		}
		page.Headers = append(page.Headers, signed)
	}
	return page, nil
}
