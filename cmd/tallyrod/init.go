package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newInitCommand) }

const initHelp = `Write the genesis file and one directory per node, to be copied to its host.

The hosts come from flags or from a description file. Each party can run
'tallyrod keygen' and hand over only its public key; it then puts its private
key where the output says. An omitted key is generated here, which suits tests.
No existing file is overwritten.

A node is HOST[:PORT][=PUBLIC_KEY], and also uses PORT+1. A description file has
these fields (docs/configuration.md lists all):

  name: woodvale
  owner_key: PUBLIC_KEY
  signing_key: PUBLIC_KEY
  ledger: {finality: quorum, block_interval: 500ms}
  validators:
    - {host: v0.example.com, public_key: PUBLIC_KEY}
  servers:
    - {host: s0.example.com, port: 443, peer_port: 7601}
  aggregator_groups:
    - - {host: a0.example.com}`

// initFlags describe a deployment without a file.
type initFlags struct {
	description                              deployment.Description
	validators, servers, readReplicas, edges []string
	aggregatorGroups                         []string
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	var outputDirectory string
	command := &cobra.Command{
		Use:   "init [DESCRIPTION.yaml]",
		Short: "Write the genesis file and the configuration of every node",
		Long:  initHelp,
		Example: "  tallyrod init hosts.yaml --output-directory deployment\n" +
			"  tallyrod init --name woodvale --validators v0,v1,v2,v3 --servers s0,s1,s2 --aggregators a0,a1,a2,a3",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := flags.buildDescription(arguments)
			if err != nil {
				return markUsageError(err)
			}
			created, keyFiles, err := deployment.Create(outputDirectory, description)
			if err != nil {
				return markUsageError(err)
			}
			return printDeployment(command, created, keyFiles)
		},
	}
	set, description := command.Flags(), &flags.description
	set.SortFlags = false
	set.StringVar(&outputDirectory, "output-directory", "tallyrod-deployment", "`directory` to write")
	set.StringVar(&description.Name, "name", "", "`name` of the audited directory")
	set.StringSliceVar(&flags.validators, "validators", nil, "4 to 100 comma-separated `nodes`")
	set.StringSliceVar(&flags.servers, "servers", nil, "3 or 5 comma-separated `nodes`")
	set.StringSliceVar(&flags.readReplicas, "read-replicas", nil, "comma-separated `nodes`")
	set.StringSliceVar(&flags.edges, "edges", nil, "comma-separated `nodes`")
	set.StringArrayVar(&flags.aggregatorGroups, "aggregators", nil, "3f+1 comma-separated `nodes`; repeat the flag for each group")
	set.Func("owner-key", "public `key` of the directory owner", newKeyParser(&description.OwnerKey))
	set.Func("signing-key", "public `key` with which the servers sign checkpoints", newKeyParser(&description.SigningKey))
	set.BoolVar(&description.Devnet, "devnet", false, "accept 'tallyrod fault' from the holder of control.key; for tests only")
	set.DurationVar(&description.Ledger.BlockInterval, "block-interval", 0, "time between blocks (default 500ms)")
	set.StringVar((*string)(&description.Ledger.Finality), "finality", "", "finality `mode`: quorum (default) or depth")
	return command
}

func newKeyParser(key *protocol.PublicKey) func(string) error {
	return func(text string) error { return key.UnmarshalText([]byte(text)) }
}

// buildDescription reads the file in arguments, if any. A flag replaces the file's field.
func (f *initFlags) buildDescription(arguments []string) (description deployment.Description, err error) {
	if len(arguments) == 1 {
		if description, err = node.LoadYAML[deployment.Description](arguments[0]); err != nil {
			return description, err
		}
	} else if len(f.validators) == 0 || len(f.servers) == 0 || len(f.aggregatorGroups) == 0 {
		return description, newUsageError("expected a description file, or --name, --validators, --servers and --aggregators; see --help")
	}
	description.Name = cmp.Or(f.description.Name, description.Name)
	description.OwnerKey = cmp.Or(f.description.OwnerKey, description.OwnerKey)
	description.SigningKey = cmp.Or(f.description.SigningKey, description.SigningKey)
	description.Devnet = f.description.Devnet || description.Devnet
	description.Ledger.BlockInterval = cmp.Or(f.description.Ledger.BlockInterval, description.Ledger.BlockInterval)
	description.Ledger.Finality = cmp.Or(f.description.Ledger.Finality, description.Ledger.Finality)
	if len(f.aggregatorGroups) > 0 {
		description.AggregatorGroups = make([][]deployment.Member, len(f.aggregatorGroups))
	}
	for index, group := range f.aggregatorGroups {
		err = cmp.Or(err, parseMembers("aggregators", strings.Split(group, ","), &description.AggregatorGroups[index]))
	}
	err = cmp.Or(err,
		parseMembers("validators", f.validators, &description.Validators),
		parseMembers("servers", f.servers, &description.Servers),
		parseMembers("edges", f.edges, &description.Edges),
		parseMembers("read-replicas", f.readReplicas, &description.ReadReplicas))
	return description, err
}

// parseMembers replaces members unless texts is empty.
func parseMembers(flagName string, texts []string, members *[]deployment.Member) (err error) {
	if len(texts) > 0 {
		*members = make([]deployment.Member, len(texts))
	}
	for index, text := range texts {
		if (*members)[index], err = deployment.ParseMember(text); err != nil {
			return fmt.Errorf("--%s: %w", flagName, err)
		}
	}
	return nil
}

// nodeSummary describes one node in the output of init and devnet.
type nodeSummary struct {
	Name       string             `json:"name"`
	Role       deployment.Role    `json:"role"`
	URL        string             `json:"url"`
	PublicKey  protocol.PublicKey `json:"public_key"`
	ConfigFile string             `json:"config_file"`
	PID        int                `json:"pid,omitempty"`
}

func newNodeSummary(n *deployment.Node) nodeSummary {
	return nodeSummary{Name: n.Name, Role: n.Role, URL: n.Endpoint.URL, PublicKey: n.PublicKey, ConfigFile: n.ConfigPath()}
}

func printDeployment(command *cobra.Command, created *deployment.Deployment, keyFiles []deployment.KeyFile) error {
	nodes, lines := describeNodes(created, keyFiles)
	heading := fmt.Sprintf("Wrote ledger %s to directory %q. Copy each node's directory to its host and run:\n", created.Genesis.ID(), created.Directory)
	result := map[string]any{"directory": created.Directory, "ledger_id": created.Genesis.ID(), "nodes": nodes, "key_files": keyFiles}
	return printResult(command, result, heading+strings.Join(lines, "\n"))
}

// describeNodes returns the nodes of a new deployment, and the lines that say how to start them.
func describeNodes(created *deployment.Deployment, keyFiles []deployment.KeyFile) (nodes []nodeSummary, lines []string) {
	for _, n := range created.Nodes {
		nodes = append(nodes, newNodeSummary(n))
		lines = append(lines, fmt.Sprintf("  on %s: tallyrod %s --config %s", n.Host, n.Role, quoteShellWord(n.ConfigPath())))
	}
	generatedCount := 0
	for _, file := range keyFiles {
		index := slices.IndexFunc(created.Nodes, func(n *deployment.Node) bool { return n.Directory == filepath.Dir(file.Path) })
		switch {
		case file.IsGenerated:
			generatedCount++
		case index >= 0:
			lines = append(lines, fmt.Sprintf("The holder of key %.16s keeps its private key on %s as %s, beside the copy of %s.",
				file.PublicKey, created.Nodes[index].Host, filepath.Base(file.Path), created.Nodes[index].ConfigPath()))
		default:
			lines = append(lines, fmt.Sprintf("The holder of key %.16s puts its private key at %s.", file.PublicKey, file.Path))
		}
	}
	if generatedCount > 0 {
		lines = append(lines, fmt.Sprintf("%d private key files were generated on this machine. In production, each party generates its own.", generatedCount))
	}
	return nodes, lines
}
