package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"

	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/internal/platform/yamlfile"
	"github.com/tallyrod/tallyrod/protocol"
)

// Config is the configuration that all roles share. A role embeds it with the
// tag `yaml:",inline"`.
type Config struct {
	// FormatVersion may be omitted; it is then 1.
	FormatVersion uint64 `yaml:"format_version,omitempty"`

	GenesisFile   string `yaml:"genesis_file" path:"true"`
	KeyFile       string `yaml:"key_file" path:"true"`
	DataDirectory string `yaml:"data_directory" path:"true"`
	// ListenAddress is the public host:port (default: a free loopback port).
	ListenAddress string `yaml:"listen_address,omitempty"`
	// PeerListenAddress is the host:port for other nodes (default: a free
	// loopback port). It always uses mutual TLS.
	PeerListenAddress string `yaml:"peer_listen_address,omitempty"`
	// AdminListenAddress is the host:port of /metrics (default: a free loopback port). It
	// uses plaintext on loopback and TLS with the node key elsewhere, and has no login.
	AdminListenAddress string `yaml:"admin_listen_address,omitempty"`
	// Plaintext serves ListenAddress, which must be loopback, without TLS. It is
	// off by default because clients pin the node key through TLS; turn it on
	// behind a TLS proxy on the same host. journal/transport.md has the CPU it saves.
	Plaintext bool `yaml:"plaintext,omitempty"`
	// MaxConnections bounds the open connections of ListenAddress (default 65,536).
	MaxConnections uint32 `yaml:"max_connections,omitempty"`
	// RepeatMLKEM is inbound.ServerOptions.RepeatsMLKEM, which says why it is off by default.
	RepeatMLKEM bool `yaml:"repeat_mlkem,omitempty"`
	// Certificates are served to browsers, selected by SNI name.
	Certificates []CertificateConfig `yaml:"certificates,omitempty"`
	// Peers may use the peer port. An entry for this node's own key is ignored.
	Peers []PeerConfig `yaml:"peers,omitempty"`
	// ControlKey may inject faults and fetch profiles. It is refused unless the
	// genesis file declares a devnet.
	ControlKey protocol.PublicKey `yaml:"control_key,omitzero"`
	// LogLevel is debug, info (default), warn or error.
	LogLevel string `yaml:"log_level,omitempty"`

	newFilter func(*Node) TrafficFilter
}

// CertificateConfig names the PEM files of a certificate chain and its key.
type CertificateConfig struct {
	CertificateFile string `yaml:"certificate_file" path:"true"`
	KeyFile         string `yaml:"key_file" path:"true"`
}

// PeerConfig is the key and the peer port (host:port) of another node.
type PeerConfig struct {
	PublicKey protocol.PublicKey `yaml:"public_key"`
	Address   string             `yaml:"address"`
}

func (c Config) validate() error {
	switch {
	case c.GenesisFile == "":
		return errors.New("genesis_file is required")
	case c.KeyFile == "":
		return errors.New("key_file is required")
	case c.DataDirectory == "":
		return errors.New("data_directory is required")
	}
	return nil
}

// LoadYAML decodes the file at path into a T, as yamlfile.Decode does. A
// relative path in a string field with the tag `path:"true"` is resolved against
// the directory of the file.
func LoadYAML[T any](path string) (T, error) {
	var config T
	content, err := inputfile.Read(path, yamlfile.MaxBytes)
	if err != nil {
		return config, err
	}
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return config, err
	}
	if err := yamlfile.Decode(content, &config); err != nil {
		return config, fmt.Errorf("%s: %w", path, err)
	}
	resolvePaths(reflect.ValueOf(&config), filepath.Dir(absolutePath), false)
	return config, nil
}

func resolvePaths(value reflect.Value, directory string, isPath bool) {
	switch value.Kind() {
	case reflect.Pointer:
		resolvePaths(value.Elem(), directory, isPath)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			resolvePaths(fieldValue, directory, field.Tag.Get("path") == "true")
		}
	case reflect.Slice:
		for index := range value.Len() {
			resolvePaths(value.Index(index), directory, isPath)
		}
	case reflect.String:
		if path := value.String(); isPath && path != "" && !filepath.IsAbs(path) {
			value.SetString(filepath.Join(directory, path))
		}
	default:
	}
}
