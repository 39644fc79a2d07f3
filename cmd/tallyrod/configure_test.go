package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const replacementScenario = `duration: 30s
keys: {count: 500}
publishers: {count: 5, writes_per_second: 100, delete_fraction: 0.05}
readers: {count: 60, online_fraction: 0.5, reads_per_second: 200, session_duration: 2s}
`

// addedNode is a node that the genesis file does not list.
type addedNode struct {
	name     string
	endpoint protocol.Endpoint
	peer     node.PeerConfig
}

func (c *ownerCluster) prepareNode(name string) addedNode {
	added := addedNode{name: name}
	c.expectNoError(added.peer.PublicKey.UnmarshalText([]byte(strings.TrimSpace(c.runCommand("keygen " + name + ".key")))))
	added.endpoint = protocol.Endpoint{URL: "https://" + testutil.ReserveAddress(c.T), PublicKey: added.peer.PublicKey}
	added.peer.Address = testutil.ReserveAddress(c.T)
	return added
}

// applyTo turns the configuration of another node of the same role into that of n.
func (n addedNode) applyTo(config *node.Config) {
	config.KeyFile, config.DataDirectory, config.AdminListenAddress = n.name+".key", n.name+"-data", ""
	config.ListenAddress, config.PeerListenAddress = strings.TrimPrefix(n.endpoint.URL, "https://"), n.peer.Address
}

// editYAML writes the edited content of sourcePath to destinationPath.
func editYAML[T any](c *ownerCluster, sourcePath, destinationPath string, edit func(*T)) {
	c.Helper()
	value, err := node.LoadYAML[T](sourcePath)
	c.expectNoError(err)
	edit(&value)
	content, err := yaml.Marshal(value)
	c.expectNoError(err)
	c.expectNoError(durable.ReplaceFile(destinationPath, content, 0o644))
}

func (c *ownerCluster) startAddedNode(role deployment.Role, added addedNode) {
	c.startProcess(fmt.Sprintf("%s --config %s.yaml", role, added.name))
	testutil.WaitUntil(c.T, commandTimeout, added.name+" answers", func() bool {
		_, err := transport.Get(c.Context(), added.endpoint, node.HealthPath)
		return err == nil
	})
}

func (c *ownerCluster) addAggregator(name string) addedNode {
	added, template := c.prepareNode(name), c.cluster.ListNodes(deployment.RoleAggregator)[0]
	editYAML(c, template.ConfigPath(), c.getPath(name+".yaml"), func(config *aggregator.Config) { added.applyTo(&config.Config) })
	c.startAddedNode(deployment.RoleAggregator, added)
	return added
}

// replaceVoter returns once a new server votes instead of replaced.
func (c *ownerCluster) replaceVoter(replaced *deployment.Node) addedNode {
	added := c.prepareNode("new-server")
	for _, n := range c.cluster.ListNodes(deployment.RoleServer) {
		editYAML(c, n.ConfigPath(), n.ConfigPath(), func(config *server.Config) {
			config.Peers, config.MembershipVersion = append(config.Peers, added.peer), 1
			config.Voters[slices.Index(config.Voters, replaced.PublicKey)] = added.peer.PublicKey
		})
	}
	editYAML(c, replaced.ConfigPath(), c.getPath(added.name+".yaml"), func(config *server.Config) { added.applyTo(&config.Config) })
	c.startAddedNode(deployment.RoleServer, added)
	testutil.WaitUntil(c.T, commandTimeout, "the new server votes", func() bool {
		var status server.Status
		body, err := transport.Get(c.Context(), added.endpoint, server.StatusPath)
		return err == nil && json.Unmarshal(body, &status) == nil && slices.Contains(status.Voters, added.peer.PublicKey)
	})
	return added
}

func (c *ownerCluster) editNodeList(edit func(*nodeList)) {
	c.saveFile("nodes.yaml", c.runCommand("configure"))
	editYAML(c, c.getPath("nodes.yaml"), c.getPath("nodes.yaml"), edit)
}

func (c *ownerCluster) killNode(n *deployment.Node) {
	c.expectNoError(syscall.Kill(c.cluster.GetPID(n), syscall.SIGKILL))
}

// TestReplaceNodesUnderLoad replaces the leader and two aggregators, and then kills one more
// node of each role. Both quorums then need the new nodes, which no client's genesis file lists.
func TestReplaceNodesUnderLoad(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveFile("load.yaml", replacementScenario)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("before")})
	load := c.startProcess("load load.yaml --config owner.yaml --json")
	idleReader := c.openClient("client.yaml", client.Options{})
	c.expectItem(idleReader, "demo/key", 1, "before")

	leader, err := c.cluster.FindLeader(t.Context())
	c.expectNoError(err)
	servers, aggregators := c.cluster.ListNodes(deployment.RoleServer), c.cluster.ListNodes(deployment.RoleAggregator)
	leaderIndex := slices.Index(servers, leader)
	newServer, newAggregators := c.replaceVoter(leader), []addedNode{c.addAggregator("new-aggregator-0"), c.addAggregator("new-aggregator-1")}
	c.editNodeList(func(nodes *nodeList) {
		nodes.Servers[leaderIndex] = newServer.endpoint
		nodes.AggregatorGroups[0][0], nodes.AggregatorGroups[0][1] = newAggregators[0].endpoint, newAggregators[1].endpoint
	})
	c.expectContains(c.runCommand("configure nodes.yaml --config owner.yaml"), "Configuration 1 is final")
	c.expectContains(c.runCommand("configure nodes.yaml --config owner.yaml --wait handover"), "Configuration 1 is in force")
	for _, n := range []*deployment.Node{leader, servers[(leaderIndex+1)%len(servers)], aggregators[0], aggregators[1], aggregators[2]} {
		c.killNode(n)
	}

	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("after")})
	c.expectItem(idleReader, "demo/key", 2, "after")
	c.waitUntilConsistent(idleReader, 0)
	var result report.Report
	load.readResult(&result)
	if counts := result.Operations; !result.Passed || counts.Completed != counts.Offered || counts.Audited != counts.Completed {
		t.Errorf("the load's checks are %+v and its counts are %+v; expected every operation to be audited", result.Checks, counts)
	}
	for _, epoch := range result.Epochs {
		if epoch.Outcome != protocol.Consistent {
			t.Errorf("epoch %d is %s; expected consistent", epoch.Epoch, epoch.Outcome)
		}
	}
}

func TestConfigureRefusesInvalidChanges(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	original, absent := c.runCommand("configure"), c.prepareNode("absent").endpoint
	for _, test := range []struct {
		edit         func(*nodeList)
		flags        string
		expectedCode int
		expected     string
	}{
		{func(l *nodeList) { l.Servers = l.Servers[1:] }, "--config client.yaml", 2, "not the directory owner's key"},
		{func(l *nodeList) { l.Servers = l.Servers[1:] }, "--config owner.yaml --wait saved", 2, "expected final or handover"},
		{func(l *nodeList) { l.AggregatorGroups[0] = l.AggregatorGroups[0][1:] }, "--config owner.yaml", 2, "expected 3f+1"},
		{func(l *nodeList) { l.FormatVersion = 2 }, "--config owner.yaml", 2, "format_version is 2"},
		{func(l *nodeList) { l.AggregatorGroups[0][0] = absent }, "--config owner.yaml", 1, "nothing was posted"},
		{func(l *nodeList) { l.AggregatorGroups[0][0].PublicKey = absent.PublicKey }, "--config owner.yaml", 1, "nothing was posted"},
	} {
		c.editNodeList(test.edit)
		_, errorOutput := c.runWithCode(test.expectedCode, "", "configure nodes.yaml "+test.flags)
		c.expectContains(errorOutput, test.expected)
	}
	c.saveFile("nodes.yaml", original)
	c.expectContains(c.runCommand("configure nodes.yaml --config owner.yaml"), "Configuration 0 is final")
}
