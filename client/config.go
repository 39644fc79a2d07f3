package client

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/yamlfile"
	"github.com/tallyrod/tallyrod/protocol"
)

// Transport selects how requests are carried.
type Transport string

// Transports.
const (
	// TransportHTTP sends one HTTP request per call. It is the default.
	TransportHTTP Transport = "http"
	// TransportStream multiplexes calls on a few connections, for about a third
	// of the server CPU (journal/transport.md). It is not the default because an
	// HTTP proxy may not forward it; select it for a busy direct connection.
	TransportStream Transport = "stream"
)

func (t Transport) validate() error {
	if t != "" && t != TransportHTTP && t != TransportStream {
		return fmt.Errorf("transport is %q; expected %q or %q", t, TransportHTTP, TransportStream)
	}
	return nil
}

// Config is the content of client.yaml.
type Config struct {
	// FormatVersion may be omitted; it is then 1.
	FormatVersion uint64 `yaml:"format_version"`
	// GenesisFile and KeyFile are relative to the directory of client.yaml.
	GenesisFile string `yaml:"genesis_file"`
	// KeyFile holds the key that signs writes: a publisher's or the owner's. A reader has none.
	KeyFile string `yaml:"key_file,omitempty"`
	// Publisher is the name under which KeyFile is registered.
	Publisher string    `yaml:"publisher,omitempty"`
	Transport Transport `yaml:"transport,omitempty"`
	// Confirmation is the default of Options.Confirmation in Open.
	Confirmation ConfirmationPolicy `yaml:"confirmation,omitempty"`
	// Fallback is the default of Options.Fallback in Open.
	Fallback Fallback `yaml:"fallback,omitempty"`
	// EndpointOverrides maps a node's published URL to the URL to connect to.
	EndpointOverrides map[string]string `yaml:"endpoint_overrides,omitempty"`
}

// LoadConfig reads client.yaml and resolves its relative paths.
func LoadConfig(path string) (*Config, error) {
	data, err := inputfile.Read(path, yamlfile.MaxBytes)
	if err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	config, err := parseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("client configuration %s: %w", path, err)
	}
	for _, file := range []*string{&config.GenesisFile, &config.KeyFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return config, nil
}

func parseConfig(data []byte) (*Config, error) {
	config := &Config{FormatVersion: protocol.FormatVersion}
	if err := yamlfile.Decode(data, config); err != nil {
		return nil, err
	}
	if config.GenesisFile == "" {
		return nil, errors.New("genesis_file is required")
	}
	return config, errors.Join(config.Transport.validate(), config.Confirmation.Validate(), config.Fallback.Validate())
}

// LoadGenesis reads and validates GenesisFile.
func (c *Config) LoadGenesis() (*protocol.Genesis, error) {
	data, err := inputfile.Read(c.GenesisFile, inputfile.MaxGenesisBytes)
	if err != nil {
		return nil, fmt.Errorf("genesis_file: %w", err)
	}
	return protocol.ParseGenesis(data)
}

// NewNetwork returns the configured Network, with a signature cache that suits one client.
func (c *Config) NewNetwork() (*Network, error) {
	const cacheCapacity = 4096
	genesis, err := c.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return NewNetwork(genesis, NetworkOptions{
		Transport: c.Transport, EndpointOverrides: c.EndpointOverrides, SignatureCache: protocol.NewSignatureCache(cacheCapacity),
	})
}

// LoadKey reads KeyFile. It returns nil if there is none. For an OpenSSH public key, ssh-agent signs.
func (c *Config) LoadKey() (*protocol.PrivateKey, error) {
	if c.KeyFile == "" {
		return nil, nil
	}
	return keyfile.LoadSigner(c.KeyFile)
}
