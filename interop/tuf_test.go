package interop

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sigstore/sigstore/pkg/signature"
	"github.com/theupdateframework/go-tuf/v2/metadata"
	"github.com/theupdateframework/go-tuf/v2/metadata/config"
	"github.com/theupdateframework/go-tuf/v2/metadata/updater"

	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const (
	repositoryPrefix = "demo/tuf/"
	targetName       = "app.bin"
)

// repository is a TUF repository with consistent snapshots and one key for every role.
type repository struct {
	*cluster
	signer signature.Signer
	expiry time.Time
	root   []byte
	// keys are the directory keys of its files.
	keys []string
}

func newRepository(c *cluster) *repository {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer, err := signature.LoadSigner(key, crypto.Hash(0))
	testutil.RequireNoError(c.t, err)
	publicKey, err := metadata.KeyFromPublicKey(key.Public())
	testutil.RequireNoError(c.t, err)
	r := &repository{cluster: c, signer: signer, expiry: time.Now().Add(24 * time.Hour).UTC().Truncate(time.Second)}
	root := metadata.Root(r.expiry)
	for _, role := range metadata.TOP_LEVEL_ROLE_NAMES {
		testutil.RequireNoError(c.t, root.Signed.AddKey(publicKey, role))
	}
	r.root = addMetadata(r, "1.root.json", root)
	return r
}

func (r *repository) addFile(name string, content []byte) {
	r.writeFile("repository/"+name, content)
	r.keys = append(r.keys, repositoryPrefix+name)
}

func addMetadata[T metadata.Roles](r *repository, name string, role *metadata.Metadata[T]) []byte {
	_, err := role.Sign(r.signer)
	testutil.RequireNoError(r.t, err)
	content, err := role.ToBytes(false)
	testutil.RequireNoError(r.t, err)
	r.addFile(name, content)
	return content
}

// publishRelease imports the timestamp last, so that it never names a file that is not readable yet.
func (r *repository) publishRelease(version int64) {
	content := fmt.Appendf(nil, "release %d", version)
	target, err := metadata.TargetFile().FromBytes(targetName, content, "sha256")
	testutil.RequireNoError(r.t, err)
	r.addFile(fmt.Sprintf("targets/%s.%s", target.Hashes["sha256"], targetName), content)
	targets, snapshot, timestamp := metadata.Targets(r.expiry), metadata.Snapshot(r.expiry), metadata.Timestamp(r.expiry)
	targets.Signed.Version, targets.Signed.Targets[targetName] = version, target
	snapshot.Signed.Version, snapshot.Signed.Meta["targets.json"] = version, metadata.MetaFile(version)
	timestamp.Signed.Version, timestamp.Signed.Meta["snapshot.json"] = version, metadata.MetaFile(version)
	addMetadata(r, fmt.Sprintf("%d.targets.json", version), targets)
	addMetadata(r, fmt.Sprintf("%d.snapshot.json", version), snapshot)
	r.runCommand("import", "repository", "--prefix", repositoryPrefix, "--wait", "receipted")
	addMetadata(r, "timestamp.json", timestamp)
	r.runCommand("import", "repository", "--prefix", repositoryPrefix, "--wait", "receipted")
}

// downloadRelease runs an unmodified go-tuf client, whose trusted metadata is in stateDirectory.
func (r *repository) downloadRelease(url, stateDirectory string) (string, error) {
	configuration, err := config.New(url, r.root)
	if err != nil {
		return "", err
	}
	configuration.LocalMetadataDir, configuration.LocalTargetsDir = stateDirectory, stateDirectory
	client, err := updater.New(configuration)
	if err != nil {
		return "", err
	}
	target, err := client.GetTargetInfo(targetName)
	if err != nil {
		return "", err
	}
	_, content, err := client.DownloadTarget(target, "", "")
	return string(content), err
}

func (r *repository) startGateway(configName string) (url string, stop func()) {
	var ready struct{ URL string }
	stop = r.startProcess(&ready, "gateway", "--listen", "127.0.0.1:0", "--prefix", repositoryPrefix, "--config", configName)
	return ready.URL, stop
}

func TestFreezeIsRefusedAndConvicted(t *testing.T) {
	r, clientState := newRepository(startCluster(t)), t.TempDir()
	expectRelease := func(url, expected string) {
		t.Helper()
		if actual, err := r.downloadRelease(url, clientState); err != nil || actual != expected {
			t.Fatalf("go-tuf downloaded %q with error %v, expected %q", actual, err, expected)
		}
	}
	url, stopGateway := r.startGateway("client.yaml")
	r.publishRelease(1)
	expectRelease(url, "release 1")
	r.publishRelease(2)
	expectRelease(url, "release 2")
	stopGateway()

	// The provider keeps showing release 2 to the gateway after release 3 is published.
	signingKey, err := r.LoadSigningKey()
	testutil.RequireNoError(t, err)
	frozenConfig, err := cheat.StartFrozenServer(t.Context(), r.Genesis, signingKey, append(r.keys, repositoryPrefix+"2.root.json")...)
	testutil.RequireNoError(t, err)
	r.writeFile("frozen.yaml", frozenConfig)
	r.publishRelease(3)
	if listed := r.runCommand("verdicts"); strings.Contains(listed, "convict") {
		t.Fatalf("the honest server is convicted:\n%s", listed)
	}
	url, _ = r.startGateway("frozen.yaml")
	response, err := http.Get(url + "/timestamp.json")
	testutil.RequireNoError(t, err)
	if testutil.RequireNoError(t, response.Body.Close()); response.StatusCode != http.StatusBadGateway {
		t.Fatalf("the frozen timestamp has status %d, expected 502", response.StatusCode)
	}

	testutil.WaitUntil(t, time.Minute, "the conviction is final", func() bool { return strings.Contains(r.runCommand("verdicts"), "conviction-0") })
	r.writeFile("conviction.json", []byte(r.runCommand("verdicts", "export", "conviction-0")))
	explanation := r.runCommand("verify", "conviction.json", "--genesis", "genesis.json")
	if t.Log(explanation); !strings.Contains(explanation, `read of key "demo/tuf/timestamp.json" with version 2`) {
		t.Errorf("the conviction does not name the frozen timestamp")
	}
	_, err = r.downloadRelease(url, clientState)
	if failure, isHTTPError := errors.AsType[*metadata.ErrDownloadHTTP](err); !isHTTPError || failure.StatusCode != http.StatusBadGateway {
		t.Errorf("after the conviction go-tuf returned %v, expected status 502", err)
	}
}
