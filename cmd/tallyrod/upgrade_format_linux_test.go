package main

import (
	"os"
	"strings"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
)

// checkFormatUpgrade upgrades the running devnet of an earlier release, and then migrates it.
func checkFormatUpgrade(d *testDirectory) {
	t := d.T
	nodes, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	d.expectNoError(err)
	c := &ownerCluster{d, &devnet.Cluster{Controller: &devnet.Controller{Deployment: nodes}}}
	running := c.openClient("client.yaml", client.Options{})
	_, err = running.Put(t.Context(), "demo/running", []byte("format 1"))
	d.expectNoError(err)

	_, errorOutput := d.runWithCode(2, "", "upgrade --config owner.yaml")
	d.expectContains(errorOutput, "Clients of earlier releases stop working")
	_, errorOutput = d.runWithCode(1, "", "upgrade --yes")
	d.expectContains(errorOutput, "only the directory owner's key")
	d.expectContains(d.runCommand("upgrade --config owner.yaml --yes"), "now has entry format 2")
	d.expectContains(d.runCommand("upgrade --config owner.yaml --yes"), "already has entry format 2")

	_, err = running.Put(t.Context(), "demo/running", []byte("format 2"))
	d.expectNoError(err)
	c.expectItem(running, "demo/running", 2, "format 2")
	largeValue := strings.Repeat("upgraded", 20_000)
	d.runWithCode(0, largeValue, "put demo/large --wait saved")
	d.expectValue("demo/large", largeValue)
	d.waitForAudit("demo/large")

	d.runCommand("export upgraded.jsonl")
	d.runCommand("export upgraded")
	for _, path := range []string{"upgraded.jsonl", "upgraded"} {
		d.runCommand("import " + path + " --config owner.yaml --allow-unverified --prefix " + path + "/")
		d.expectValue(path+"/demo/running", "format 2")
	}
	if content, err := os.ReadFile(d.getPath("upgraded.jsonl")); err != nil || strings.Contains(string(content), `\u0000`) {
		t.Errorf("the export has the activation, or reading it failed: %v", err)
	}

	c.describeSuccessor()
	c.startSuccessor("")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/running", 2, "format 2") // It waits for the successor's nodes to start.
	d.runWithCode(0, "migrated", "put demo/running --wait saved")
	d.expectContains(d.runCommand("upgrade --config owner.yaml --yes"), "already has entry format 2")
}
