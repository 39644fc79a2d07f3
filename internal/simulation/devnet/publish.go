package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

// DemoPublisher is the publisher of client.yaml.
const DemoPublisher = "demo"

// WriteClientFiles registers DemoPublisher and writes genesis.json, owner.yaml
// and, last, client.yaml into Options.Directory. After a restart it keeps the
// files that exist, and does not undo a rotation or revocation of the publisher.
func (c *Cluster) WriteClientFiles(ctx context.Context) error {
	directory := c.supervisor.options.Directory
	keyFile := filepath.Join(NodesDirectoryName, DemoPublisher+".key")
	if err := c.registerDemoPublisher(ctx, filepath.Join(directory, keyFile)); err != nil {
		return fmt.Errorf("register publisher %q: %w", DemoPublisher, err)
	}
	publisherConfig := deployment.NewClientConfig(keyFile)
	publisherConfig.Publisher = DemoPublisher
	for _, file := range []struct {
		name  string
		value any
	}{
		{deployment.GenesisFileName, c.Genesis},
		{deployment.OwnerFileName, deployment.NewClientConfig(filepath.Join(NodesDirectoryName, deployment.OwnerKeyFileName))},
		{deployment.ClientFileName, publisherConfig},
	} {
		if err := deployment.CreateFile(filepath.Join(directory, file.name), file.value); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// CheckDirectory refuses a directory whose client files belong to another
// ledger, because WriteClientFiles would keep them.
func CheckDirectory(directory string) error {
	ownGenesis, _ := os.ReadFile(filepath.Join(directory, NodesDirectoryName, deployment.GenesisFileName))
	for _, name := range []string{deployment.GenesisFileName, deployment.OwnerFileName, deployment.ClientFileName} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		if err == nil && (ownGenesis == nil || name == deployment.GenesisFileName && !bytes.Equal(content, ownGenesis)) {
			return OptionsError{fmt.Errorf("%s does not belong to a devnet in that directory; remove it or use another directory", path)}
		}
	}
	return nil
}

func (c *Cluster) registerDemoPublisher(ctx context.Context, keyPath string) error {
	if err := keyfile.Create(keyPath, protocol.GenerateKey()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := keyfile.Load(keyPath)
	if err != nil {
		return err
	}
	network, err := client.NewNetwork(c.Genesis, client.NetworkOptions{})
	if err != nil {
		return err
	}
	defer network.Close()
	owner, err := network.NewClient(client.Options{SigningKey: c.OwnerKey, ManualAttestation: true, ContinueAfterViolation: true})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	registration, err := owner.Get(ctx, protocol.RegistrationPrefix+DemoPublisher)
	if err == nil && registration.Version == 0 {
		_, err = owner.AddPublisher(ctx, DemoPublisher, key.Public())
	}
	return errors.Join(err, owner.Close(ctx))
}
