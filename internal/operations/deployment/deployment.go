package deployment

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

// Names of the files in a deployment's directory.
const (
	// DescriptionFileName holds the Description with every key and port filled in.
	DescriptionFileName = "deployment.yaml"
	GenesisFileName     = "genesis.json"
	ClientFileName      = "client.yaml"
	OwnerFileName       = "owner.yaml"
	OwnerKeyFileName    = "owner.key"
	ControlKeyFileName  = "control.key"
)

// Names of the files in a node's directory, which also has a copy of the genesis file.
const (
	nodeConfigFileName = "node.yaml"
	nodeKeyFileName    = "node.key"
	signingKeyFileName = "signing.key"
	dataDirectoryName  = "data"
	// initialStateFileName exists only in the nodes of a successor log.
	initialStateFileName = "initial-state.bin"
)

// Role is a node type, and the name of the command that runs it.
type Role string

// Roles.
const (
	RoleValidator  Role = "validator"
	RoleServer     Role = "server"
	RoleEdge       Role = "edge"
	RoleAggregator Role = "aggregator"
)

// Node is one node of a deployment.
type Node struct {
	*Member
	Role Role
	// Name is ROLE-INDEX. The index follows the order of the genesis file: read
	// replicas come after the voters, and aggregators are counted across groups.
	Name     string
	Endpoint protocol.Endpoint
	// Directory holds all that the node needs, and can be copied to its host.
	Directory string
}

// ConfigPath returns the path of the node's YAML file.
func (n *Node) ConfigPath() string { return filepath.Join(n.Directory, nodeConfigFileName) }

// DataDirectory returns the path of the node's data directory.
func (n *Node) DataDirectory() string { return filepath.Join(n.Directory, dataDirectoryName) }

// InitialStatePath returns the path of the file with a successor log's first records.
func (n *Node) InitialStatePath() string { return filepath.Join(n.Directory, initialStateFileName) }

// PeerConfig returns the node's key and peer port.
func (n *Node) PeerConfig() node.PeerConfig {
	return node.PeerConfig{PublicKey: n.PublicKey, Address: joinHostPort(n.Host, n.PeerPort)}
}

// LoadKey reads the node's private key.
func (n *Node) LoadKey() (*protocol.PrivateKey, error) {
	return keyfile.Load(filepath.Join(n.Directory, nodeKeyFileName))
}

// Deployment is a generated directory. Its fields are read-only.
type Deployment struct {
	Directory   string
	Description Description
	Genesis     *protocol.Genesis
	// Nodes are the validators, then the servers, the aggregators and the edges.
	Nodes []*Node
}

// Load reads a directory that [Create] wrote. If that was interrupted, the error matches fs.ErrNotExist.
func Load(directory string) (*Deployment, error) {
	if _, err := os.Stat(filepath.Join(directory, incompleteFileName)); err == nil {
		return nil, fmt.Errorf("the creation of %s was interrupted: %w", directory, fs.ErrNotExist)
	}
	description, err := node.LoadYAML[Description](filepath.Join(directory, DescriptionFileName))
	if err != nil {
		return nil, err
	}
	if err := description.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, DescriptionFileName), err)
	}
	genesis, err := LoadGenesis(filepath.Join(directory, GenesisFileName))
	if err != nil {
		return nil, err
	}
	deployment := newDeployment(directory, description)
	deployment.Genesis = genesis
	deployment.setEndpoints()
	return deployment, nil
}

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*protocol.Genesis, error) {
	content, err := inputfile.Read(path, inputfile.MaxGenesisBytes)
	if err != nil {
		return nil, err
	}
	genesis, err := protocol.ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// newDeployment lists the nodes, whose Member fields point into a copy of description.
func newDeployment(directory string, description Description) *Deployment {
	d := &Deployment{Directory: directory}
	nodeCounts := map[Role]int{}
	addNodes := func(role Role, members []Member) []Member {
		members = append([]Member(nil), members...)
		for index := range members {
			name := fmt.Sprintf("%s-%d", role, nodeCounts[role])
			nodeCounts[role]++
			d.Nodes = append(d.Nodes, &Node{Member: &members[index], Role: role, Name: name, Directory: filepath.Join(directory, name)})
		}
		return members
	}
	d.Description = description
	d.Description.Validators = addNodes(RoleValidator, description.Validators)
	d.Description.Servers = addNodes(RoleServer, description.Servers)
	d.Description.ReadReplicas = addNodes(RoleServer, description.ReadReplicas)
	d.Description.AggregatorGroups = nil
	for _, group := range description.AggregatorGroups {
		d.Description.AggregatorGroups = append(d.Description.AggregatorGroups, addNodes(RoleAggregator, group))
	}
	d.Description.Edges = addNodes(RoleEdge, description.Edges)
	return d
}

func (d *Deployment) setEndpoints() {
	for _, n := range d.Nodes {
		n.Endpoint = d.getEndpoint(n.Member)
	}
}

func (d *Deployment) getEndpoint(member *Member) protocol.Endpoint {
	scheme := "https://"
	if d.Description.Plaintext {
		scheme = "http://"
	}
	return protocol.Endpoint{URL: scheme + joinHostPort(member.Host, member.Port), PublicKey: member.PublicKey}
}

// ListNodes returns the nodes of role.
func (d *Deployment) ListNodes(role Role) (nodes []*Node) {
	for _, n := range d.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// LoadOwnerKey reads the directory owner's private key.
func (d *Deployment) LoadOwnerKey() (*protocol.PrivateKey, error) {
	return keyfile.Load(filepath.Join(d.Directory, OwnerKeyFileName))
}

// LoadSigningKey reads the private key that signs checkpoints.
func (d *Deployment) LoadSigningKey() (*protocol.PrivateKey, error) {
	return keyfile.Load(filepath.Join(d.ListNodes(RoleServer)[0].Directory, signingKeyFileName))
}

// LoadControlKey reads the private key that may inject faults.
func (d *Deployment) LoadControlKey() (*protocol.PrivateKey, error) {
	if !d.Genesis.Devnet {
		return nil, fmt.Errorf("the genesis file in %s does not declare a devnet, so its nodes accept no fault injection", d.Directory)
	}
	return keyfile.Load(filepath.Join(d.Directory, ControlKeyFileName))
}
