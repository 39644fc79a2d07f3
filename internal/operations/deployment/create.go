package deployment

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// firstPorts leave room for the largest cluster on one host, below the ephemeral range.
var firstPorts = map[Role]uint16{RoleValidator: 7400, RoleServer: 7600, RoleAggregator: 7700, RoleEdge: 7900}

const adminPortOffset = 1000

// KeyFile is a private key file that a configuration names.
type KeyFile struct {
	Path      string             `json:"path"`
	PublicKey protocol.PublicKey `json:"public_key"`
	// IsGenerated is false if the key's holder has to put the file at Path.
	IsGenerated bool `json:"generated"`
	privateKey  *protocol.PrivateKey
}

// Create writes the deployment of description into directory, and also returns
// its key files. If description is invalid or any of the files exists, it writes nothing.
func Create(directory string, description Description) (*Deployment, []KeyFile, error) {
	if description.Generation > 0 {
		return nil, nil, fmt.Errorf("generation is %d; only 'tallyrod migrate' creates a successor", description.Generation)
	}
	if description.Ledger.Finality == protocol.FinalityDepth && !description.Devnet {
		return nil, nil, fmt.Errorf("finality is %q, in which one faulty validator can forge a final verdict; expected %q outside a devnet", protocol.FinalityDepth, protocol.FinalityQuorum)
	}
	if !description.Devnet || !description.OwnerKey.IsZero() {
		description.Name = makeUniqueName(description.Name)
	}
	return create(directory, description, (*Deployment).buildGenesis)
}

func create(directory string, description Description, getGenesis func(*Deployment) (*protocol.Genesis, error)) (*Deployment, []KeyFile, error) {
	if err := description.validate(); err != nil {
		return nil, nil, err
	}
	description.FormatVersion = protocol.FormatVersion
	d := newDeployment(directory, description)
	if err := d.assignPorts(); err != nil {
		return nil, nil, err
	}
	keyFiles, err := d.assignKeys()
	if err != nil {
		return nil, nil, err
	}
	d.setEndpoints()
	if d.Genesis, err = getGenesis(d); err != nil {
		return nil, nil, err
	}
	if err := d.writeFiles(keyFiles); err != nil {
		return nil, nil, err
	}
	return d, keyFiles, nil
}

func (d *Deployment) assignPorts() error {
	type hostRole struct {
		host string
		role Role
	}
	nodeCounts, nameByAddress := map[hostRole]uint16{}, map[string]string{}
	for _, n := range d.Nodes {
		if err := n.validateHosts(); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		if d.Description.Plaintext && (!framing.IsLoopbackHost(n.Host) || n.getListenHost() != n.Host) {
			return fmt.Errorf("%s: plaintext needs a loopback host and no listen_host; host is %q", n.Name, n.Host)
		}
		key := hostRole{strings.ToLower(n.Host), n.Role}
		if n.Port == 0 {
			n.Port = firstPorts[n.Role] + 2*nodeCounts[key]
			n.AdminPort = cmp.Or(n.AdminPort, n.Port+adminPortOffset)
		}
		nodeCounts[key]++
		if n.Port == math.MaxUint16 && n.PeerPort == 0 {
			return fmt.Errorf("%s: port is %d, so peer_port is required", n.Name, n.Port)
		}
		n.PeerPort = cmp.Or(n.PeerPort, n.Port+1)
		for _, port := range []uint16{n.Port, n.PeerPort, n.AdminPort} {
			address := joinHostPort(key.host, port)
			if name, isUsed := nameByAddress[address]; isUsed && port != 0 {
				return fmt.Errorf("%s and %s both use %s; a node needs its port, its peer_port (default: port+1) and its admin_port", name, n.Name, address)
			}
			nameByAddress[address] = n.Name
		}
	}
	return nil
}

// assignKeys generates the omitted keys and checks that no two parties share one.
func (d *Deployment) assignKeys() (keyFiles []KeyFile, err error) {
	type party struct {
		name  string
		key   *protocol.PublicKey
		paths []string
	}
	signer := party{name: "signing_key", key: &d.Description.SigningKey}
	for _, server := range d.ListNodes(RoleServer) {
		signer.paths = append(signer.paths, filepath.Join(server.Directory, signingKeyFileName))
	}
	parties := []party{{"owner_key", &d.Description.OwnerKey, []string{filepath.Join(d.Directory, OwnerKeyFileName)}}, signer}
	if d.Description.Generation > 0 {
		parties[0].paths = nil // The owner keeps its key where it is.
	}
	if d.Description.Devnet {
		parties = append(parties, party{"control_key", &d.Description.ControlKey, []string{filepath.Join(d.Directory, ControlKeyFileName)}})
	}
	for _, n := range d.Nodes {
		parties = append(parties, party{n.Name, &n.PublicKey, []string{filepath.Join(n.Directory, nodeKeyFileName)}})
	}

	nameByKey := map[protocol.PublicKey]string{}
	for _, party := range parties {
		var privateKey *protocol.PrivateKey
		if party.key.IsZero() {
			privateKey = protocol.GenerateKey()
			*party.key = privateKey.Public()
		}
		if err := party.key.Validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", party.name, err)
		}
		if name, isUsed := nameByKey[*party.key]; isUsed {
			return nil, fmt.Errorf("%s and %s both have public key %s", name, party.name, party.key)
		}
		nameByKey[*party.key] = party.name
		for _, path := range party.paths {
			keyFiles = append(keyFiles, KeyFile{Path: path, PublicKey: *party.key, IsGenerated: privateKey != nil, privateKey: privateKey})
		}
	}
	return keyFiles, nil
}

func (d *Deployment) buildGenesis() (*protocol.Genesis, error) {
	description := &d.Description
	parameters, err := description.Ledger.ApplyTo(protocol.DefaultLedgerParameters())
	if err == nil {
		err = checkDeadline(parameters, description.Devnet)
	}
	if err != nil {
		return nil, fmt.Errorf("ledger: %w", err)
	}
	genesis := &protocol.Genesis{
		FormatVersion: protocol.FormatVersion,
		Devnet:        description.Devnet,
		StartTime:     time.Now().UTC().Truncate(time.Millisecond),
		Ledger:        parameters,
		Validators:    d.listEndpoints(description.Validators),
		Log:           d.BuildLogConfiguration(),
	}
	genesis.Log.Descriptor.WriteNonce = protocol.GenerateWriteNonce()
	return genesis, genesis.Validate()
}

// checkDeadline refuses a deadline that an honest provider can miss. A devnet may have blocks too short for an election.
func checkDeadline(parameters protocol.LedgerParameters, isDevnet bool) error {
	const failoverDuration = time.Second
	if parameters.DeadlineBlocks < protocol.MinDeadlineBlocks {
		return fmt.Errorf("deadline_blocks is %d; expected at least %d, which an honest provider needs for its commitment", parameters.DeadlineBlocks, protocol.MinDeadlineBlocks)
	}
	if deadline := time.Duration(parameters.DeadlineBlocks) * parameters.BlockInterval(); deadline < failoverDuration && !isDevnet {
		return fmt.Errorf("deadline_blocks times block_interval is %s; expected at least %s, which an honest provider needs to replace its leader", deadline, failoverDuration)
	}
	return nil
}

func (d *Deployment) listEndpoints(members []Member) (endpoints []protocol.Endpoint) {
	for index := range members {
		endpoints = append(endpoints, d.getEndpoint(&members[index]))
	}
	return endpoints
}

// BuildLogConfiguration returns the log's keys and endpoints. For a successor, the
// caller sets Sequence, FirstEpoch and the descriptor's InitialStateRoot.
func (d *Deployment) BuildLogConfiguration() protocol.LogConfiguration {
	description := &d.Description
	configuration := protocol.LogConfiguration{
		Descriptor: protocol.LogDescriptor{Directory: description.Name, Owner: description.OwnerKey, Generation: description.Generation, ServerKey: description.SigningKey},
		Servers:    append(d.listEndpoints(description.Servers), d.listEndpoints(description.ReadReplicas)...),
	}
	for _, group := range description.AggregatorGroups {
		configuration.AggregatorGroups = append(configuration.AggregatorGroups, d.listEndpoints(group))
	}
	return configuration
}
