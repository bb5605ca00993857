package location

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/kaldera-market/kaldera/internal/archive"
)

const (
	// An upload may take uploadSetupTime, and its size at uploadBytesPerSecondMin.
	uploadSetupTime         = time.Minute
	uploadBytesPerSecondMin = 128 << 10
	// attemptsMax is low because every caller repeats its whole task.
	attemptsMax = 3
)

// bucket is an archive.Store in an S3-compatible object store.
type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket takes the credentials and the region from the usual environment variables, and from no other source. Without
// credentials, its requests are anonymous.
func openBucket(rawURL string) (archive.Store, error) {
	parsed, _ := url.Parse(rawURL) // Open has validated it.
	if parsed.User != nil {
		return nil, errors.New("the archive's S3 URL has credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	name, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("the archive's S3 URL names bucket %q: %w", name, err)
	}
	client, err := minio.NewCore(parsed.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: parsed.Scheme == "https", Region: os.Getenv("AWS_REGION"), MaxRetries: attemptsMax,
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's S3 endpoint %s: %w", parsed.Host, err)
	}
	return bucket{client: *client, name: name, prefix: prefix}, nil
}

func (b bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case minio.AccessDenied: // The object may exist, so a writer must not take this for an empty archive.
		return nil, fmt.Errorf("%w; the credentials need s3:GetObject, and s3:ListBucket, without which S3 also denies a missing object", err)
	}
	return body, err
}

// Save uses one request with a checksum, which is atomic and leaves no parts behind.
func (b bucket) Save(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, uploadSetupTime+time.Duration(len(content)/uploadBytesPerSecondMin)*time.Second)
	defer cancel()
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	if minio.ToErrorResponse(err).Code == minio.AccessDenied {
		return fmt.Errorf("%w; the credentials need s3:PutObject", err)
	}
	return err
}

func (b bucket) String() string {
	return "s3+" + b.client.EndpointURL().JoinPath(b.name, b.prefix).String()
}
