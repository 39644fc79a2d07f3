package main

import (
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newKeygenCommand) }

func newKeygenCommand() *cobra.Command {
	var showOnly bool
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Generate a private key and print its public key",
		Long: `Generate an Ed25519 private key, write it to FILE (PKCS #8 PEM, mode 0600) and
print its public key. An existing file is never overwritten.`,
		Example: "  tallyrod keygen alice.key\n  tallyrod keygen --show alice.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path := arguments[0]
			if !showOnly {
				if err := keyfile.Create(path, protocol.GenerateKey()); errors.Is(err, fs.ErrExist) {
					return newUsageError("%w; --show prints its public key", err)
				} else if err != nil {
					return err
				}
			}
			key, err := keyfile.LoadSigner(path)
			if err != nil {
				return markUsageError(err)
			}
			return printResult(command, map[string]any{"key_file": path, "public_key": key.Public()}, key.Public().String())
		},
	}
	command.Flags().BoolVar(&showOnly, "show", false, "print the public key of an existing FILE instead, which may be an OpenSSH public key whose private key is in ssh-agent")
	return command
}
