package deployment

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/edge"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxConcurrentWrites = 16
	// incompleteFileName lists the files of a deployment until all of them are written.
	incompleteFileName = ".incomplete"
)

// CreateFile durably writes value to path, as JSON if path ends in ".json" and
// otherwise as YAML. The file appears complete or not at all. If path exists,
// the error matches fs.ErrExist.
func CreateFile(path string, value any) (err error) {
	var content []byte
	if filepath.Ext(path) == ".json" {
		content, err = json.MarshalIndent(value, "", "  ")
		content = append(content, '\n')
	} else {
		content, err = yaml.Marshal(value)
	}
	if err == nil {
		err = durable.CreateFile(path, content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}

// NewClientConfig returns a client configuration beside a genesis file. keyFile is empty for a reader.
func NewClientConfig(keyFile string) *client.Config {
	return &client.Config{FormatVersion: protocol.FormatVersion, GenesisFile: GenesisFileName, KeyFile: keyFile}
}

func (d *Deployment) writeFiles(keyFiles []KeyFile) error {
	writers := map[string]func() error{}
	addFile := func(directory, name string, value any) {
		path := filepath.Join(directory, name)
		writers[path] = func() error { return CreateFile(path, value) }
	}
	addFile(d.Directory, DescriptionFileName, d.Description)
	addFile(d.Directory, GenesisFileName, d.Genesis)
	if d.Description.Generation == 0 {
		addFile(d.Directory, ClientFileName, NewClientConfig(""))
		addFile(d.Directory, OwnerFileName, NewClientConfig(OwnerKeyFileName))
	}
	for _, n := range d.Nodes {
		addFile(n.Directory, GenesisFileName, d.Genesis)
		addFile(n.Directory, nodeConfigFileName, d.buildNodeConfig(n))
	}
	for _, file := range keyFiles {
		if file.IsGenerated {
			writers[file.Path] = func() error { return keyfile.Create(file.Path, file.privateKey) }
		}
	}

	if err := d.removeIncomplete(); err != nil {
		return err
	}
	var names []string
	for path := range writers {
		name, err := filepath.Rel(d.Directory, path)
		if names = append(names, name); err != nil {
			return err
		}
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s: %w; nothing was written", path, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	listPath := filepath.Join(d.Directory, incompleteFileName)
	if err := durable.CreateFile(listPath, []byte(strings.Join(names, "\n")), 0o600); err != nil {
		return fmt.Errorf("create %s: %w", listPath, err)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for _, write := range writers {
		group.Go(write)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(os.Remove(listPath), durable.SyncDirectory(os.Open, filepath.Dir(listPath)))
}

// removeIncomplete deletes the files of an interrupted writeFiles. Nobody has used its keys, and some of them are lost.
func (d *Deployment) removeIncomplete() error {
	list, err := os.ReadFile(filepath.Join(d.Directory, incompleteFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	root, err := os.OpenRoot(filepath.Clean(d.Directory))
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range append(strings.Fields(string(list)), incompleteFileName) {
		if err := root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d *Deployment) buildNodeConfig(n *Node) any {
	description := &d.Description
	shared := node.Config{
		FormatVersion:      protocol.FormatVersion,
		GenesisFile:        GenesisFileName,
		KeyFile:            nodeKeyFileName,
		DataDirectory:      dataDirectoryName,
		ListenAddress:      joinHostPort(n.getListenHost(), n.Port),
		PeerListenAddress:  joinHostPort(n.getListenHost(), n.PeerPort),
		AdminListenAddress: n.GetAdminAddress(),
		Plaintext:          description.Plaintext,
		ControlKey:         description.ControlKey,
	}
	if n.Role == RoleEdge {
		return edge.Config{Config: shared, Generation: description.Generation, TickInterval: description.TickInterval}
	}
	var initialStateFile string
	if description.Generation > 0 {
		initialStateFile = initialStateFileName
	}
	if n.Role == RoleAggregator {
		return aggregator.Config{
			Config: shared, Generation: description.Generation, InitialStateFile: initialStateFile,
			AttestationRetention: description.Retention, EntryRetention: description.Retention,
		}
	}
	for _, peer := range d.ListNodes(n.Role) {
		shared.Peers = append(shared.Peers, peer.PeerConfig())
	}
	if n.Role == RoleValidator {
		return ledger.Config{Config: shared}
	}
	config := server.Config{
		Config: shared, SigningKeyFile: signingKeyFileName, Generation: description.Generation, InitialStateFile: initialStateFile,
		SignsUnconfirmed: description.SignsUnconfirmed, TickInterval: description.TickInterval, Retention: description.Retention, Edges: d.listEndpoints(description.Edges),
	}
	for _, voter := range description.Servers {
		config.Voters = append(config.Voters, voter.PublicKey)
	}
	return config
}
