package main

import (
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// 6f73e8b wrote the fixture.
func TestMigrationOfTheSecondReleaseResumes(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	resumeReleasedMigration(t, "testdata/second-release-migration.zip")
}

// 34a6334 wrote the fixture.
func TestMigrationOfTheThirdReleaseResumes(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	resumeReleasedMigration(t, "testdata/third-release-migration.zip")
}

// 00d058a6 wrote the fixture.
func TestMigrationOfTheFourthReleaseResumes(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	resumeReleasedMigration(t, "testdata/fourth-release-migration.zip")
}

// resumeReleasedMigration opens a devnet, a mirror, and the result of 'migrate --prepare-only'.
func resumeReleasedMigration(t *testing.T, archivePath string) {
	d, _ := extractReleasedDevnet(t, archivePath)
	values := map[string]string{"greeting": "hello", "large": strings.Repeat("large", 20_000)}
	d.expectMirrorExport("before", values)
	cluster, err := devnet.Start(t.Context(), devnet.Options{Directory: d.path, Executable: "tallyrod"})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	c, mirrorProcess := &ownerCluster{d, cluster}, d.startProcess("mirror --json --mirror-directory stopped-mirror")
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/large", 1, values["large"])
	c.expectItem(reader, "demo/deleted", 2, "")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/new", Value: []byte("new")})
	waitForMirror(mirrorProcess, 1, 5)
	mirrorProcess.stopWith(syscall.SIGTERM)
	values["new"] = "new"
	d.expectMirrorExport("after", values)
}
