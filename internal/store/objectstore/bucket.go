// Package objectstore keeps a node's large values and pruned entries in S3-compatible storage.
//
// All replicas share one bucket. An object's name determines its content.
// Local data is dropped only after its object has been read back, and every
// object that is read is checked against a hash.
package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// layoutVersion is part of every object's name.
	layoutVersion = "v1"
	maxAttempts   = 3
)

var errMissing = errors.New("no such object")

// Config names a bucket. The credentials are those of the environment, or else of the shared credentials file.
type Config struct {
	// Endpoint is the service's URL, without the bucket.
	Endpoint string `yaml:"endpoint"`
	// Region defaults to the one in the host name of an AWS endpoint, or else to us-east-1.
	Region string `yaml:"region,omitempty"`
	Bucket string `yaml:"bucket"`
	// Prefix starts the name of every object.
	Prefix string `yaml:"prefix,omitempty"`
	// PathStyle puts the bucket in the URL's path if true, and in the host name if false. nil lets the library choose by endpoint.
	PathStyle *bool `yaml:"path_style,omitempty"`
	// UseRole takes refreshed credentials from the web identity, container or instance role instead. It is off
	// by default because that contacts further hosts; turn it on where the platform assigns a role.
	UseRole bool `yaml:"use_role,omitempty"`
}

// Bucket holds the objects of one log. It is safe for concurrent use.
type Bucket struct {
	client   *minio.Client
	name     string
	prefix   string
	location string

	uploadBackoff backoff

	uploadedBytes, failures prometheus.Counter
}

// NewBucket validates config without connecting, so that a server can start during an outage.
func NewBucket(config Config, logID protocol.Hash, registry prometheus.Registerer) (*Bucket, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.Host == "" ||
		path.Clean("/"+endpoint.Path) != "/" || endpoint.User != nil || endpoint.RawQuery != "" {
		return nil, fmt.Errorf("endpoint is %q; expected https://HOST[:PORT] or http://HOST[:PORT]", config.Endpoint)
	}
	if err := s3utils.CheckValidBucketName(config.Bucket); err != nil {
		return nil, fmt.Errorf("bucket is %q: %w", config.Bucket, err)
	}
	prefix := path.Join("/", config.Prefix, layoutVersion, logID.String())[1:]
	if err := s3utils.CheckValidObjectName(path.Join(getOwnerPrefix(prefix, Owner{Generation: math.MaxUint64}), makeValueObject(protocol.Hash{}).name)); err != nil {
		return nil, fmt.Errorf("prefix of %d bytes makes invalid object names: %w", len(config.Prefix), err)
	}
	// For AWS, the library replaces the endpoint's host with that of the region.
	endpointRegion := s3utils.GetRegionFromURL(*endpoint)
	region := cmp.Or(config.Region, endpointRegion, "us-east-1")
	if endpointRegion != "" && region != endpointRegion {
		return nil, fmt.Errorf("region is %q, but endpoint %q is in region %q", region, config.Endpoint, endpointRegion)
	}
	options := &minio.Options{
		Creds: credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}), Secure: endpoint.Scheme == "https", Region: region, MaxRetries: maxAttempts,
	}
	if config.UseRole {
		options.Creds = credentials.NewIAM("")
	} else if value, err := options.Creds.GetWithContext(nil); err != nil || value.SignerType.IsAnonymous() {
		return nil, errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_SHARED_CREDENTIALS_FILE, or use_role")
	}
	if config.PathStyle != nil {
		if options.BucketLookup = minio.BucketLookupDNS; *config.PathStyle {
			options.BucketLookup = minio.BucketLookupPath
		}
	}
	client, err := minio.New(endpoint.Host, options)
	if err != nil {
		return nil, fmt.Errorf("endpoint is %q: %w", config.Endpoint, err)
	}
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack.")) // By default it changes to the dual-stack host.
	if endpointRegion != "" {
		// Presigning builds a request's URL without any connection. A region that the library does not list gets the host of us-east-1.
		if target, err := client.PresignedGetObject(context.Background(), "bucket", "name", time.Minute, nil); err != nil || !strings.Contains(target.Host, region) {
			return nil, errors.Join(fmt.Errorf("endpoint %q is in region %q, which the S3 library of this release does not support", config.Endpoint, region), err)
		}
	}
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_object_storage_", registry))
	return &Bucket{
		client: client, name: config.Bucket, prefix: prefix, location: path.Join(endpoint.Host, config.Bucket, prefix),
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "uploaded_bytes_total", Help: "Size of the uploaded objects."}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "failures_total", Help: "Reads and uploads that failed, or found a missing or wrong object.",
		}),
	}, nil
}

// object is the name of an object below the prefix, and the rule for its content.
type object struct {
	name     string
	maxBytes int64
	// isRange selects the maxBytes bytes from offset on.
	isRange bool
	offset  int64
	check   func(content []byte) error
}

// download returns the checked content of target, or an error that matches errMissing if it is absent.
func (b *Bucket) download(ctx context.Context, target object) ([]byte, error) {
	ctx, progress := watchProgress(ctx)
	defer progress.stop()
	var options minio.GetObjectOptions
	if target.isRange {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", target.offset, target.offset+target.maxBytes-1))
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, target.name), options)
	// The library reports NoSuchKey for any 404 without an S3 error document, such as a proxy's.
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey && response.XMLName.Local == "" {
		return nil, errors.New("the endpoint answered 404 without an S3 error document")
	} else if response.Code == minio.NoSuchKey {
		return nil, errMissing
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(io.TeeReader(body, progress), target.maxBytes+1))
	if err != nil {
		return nil, err
	}
	return content, target.check(content)
}

// ensureObject returns nil once the bucket has returned a valid copy of target. It replaces an invalid one with the result of load.
func (b *Bucket) ensureObject(ctx context.Context, target object, load func() ([]byte, error)) error {
	if b.uploadBackoff.isActive() {
		return errBackingOff
	}
	if _, err := b.download(ctx, target); err == nil {
		return nil
	}
	return b.replaceObject(ctx, target, load)
}

// replaceObject uploads the result of load, and returns nil once the bucket has returned it.
func (b *Bucket) replaceObject(ctx context.Context, target object, load func() ([]byte, error)) error {
	if b.uploadBackoff.isActive() {
		return errBackingOff
	}
	content, err := load()
	if err == nil {
		err = target.check(content)
	}
	if err == nil {
		if err = b.upload(ctx, target, content); err == nil {
			_, err = b.download(ctx, target)
		}
		b.uploadBackoff.recordResult(err)
	}
	if err != nil {
		b.failures.Inc()
		return fmt.Errorf("upload %s to %s: %w", target.name, b.location, err)
	}
	b.uploadedBytes.Add(float64(len(content)))
	return nil
}

func (b *Bucket) upload(ctx context.Context, target object, content []byte) error {
	ctx, progress := watchProgress(ctx)
	defer progress.stop()
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, target.name), bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: progress})
	return err
}

// reportReadFailure returns the refusal for a client. It does not wrap cause: a wrong object is no fault of the replica's disk.
func (b *Bucket) reportReadFailure(code protocol.ErrorCode, target object, cause error) error {
	b.failures.Inc()
	return protocol.Errorf(code, "read %s from object storage: %v", target.name, cause)
}
