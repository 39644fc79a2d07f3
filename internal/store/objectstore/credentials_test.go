package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRotatedCredentialsNeedNoRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	// The container provider gets the content of the same file, which has already expired.
	issuer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, path) }))
	defer issuer.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL)
	for useRole, format := range map[bool]string{
		false: "[default]\naws_access_key_id = %s\naws_secret_access_key = secret\n",
		true:  `{"AccessKeyID": "%s", "SecretAccessKey": "secret", "Expiration": "2020-01-01T00:00:00Z"}`,
	} {
		var bucket *Bucket
		for _, keyID := range []string{"FIRSTKEY", "SECONDKEY"} {
			err := os.WriteFile(path, fmt.Appendf(nil, format, keyID), 0o600)
			if bucket == nil && err == nil {
				bucket, err = NewBucket(Config{Endpoint: issuer.URL, Bucket: "values", UseRole: useRole}, protocol.Hash{}, nil)
			}
			testutil.RequireNoError(t, err)
			target, err := bucket.client.PresignedGetObject(t.Context(), "values", "name", time.Minute, nil)
			if err != nil || !strings.Contains(target.RawQuery, keyID) {
				t.Errorf("use_role %t: the request is %v with error %v; expected key %s", useRole, target, err, keyID)
			}
		}
	}
}
