package main

import (
	"bufio"
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newListCommand) }

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list PREFIX",
		Short: "Print the verified, complete list of the keys that start with PREFIX",
		Long: `Print each live key that starts with PREFIX, in order. An empty PREFIX lists every key.
With --json each line also has the version, the signer and the value's hash.
A key that a plain line would not show exactly is printed in quotes, with backslash escapes.

The list is one state with every saved write, verified complete against its state root.
That needs the records of the whole directory, without their values, whatever PREFIX is.`,
		Example: "  tallyrod list demo/\n  tallyrod list demo/old/ | tallyrod delete --file -",
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		records, err := listRecords(command, flags.configPath, false, func(record *protocol.Write) bool {
			return !record.Tombstone && strings.HasPrefix(record.Key, arguments[0])
		})
		if err != nil {
			return err
		}
		return printRecords(command, records)
	}
	return command
}

// listRecords returns the selected records of one verified state, in key order.
func listRecords(command *cobra.Command, configPath string, mustBeSaved bool, isSelected func(*protocol.Write) bool) (records []protocol.Write, err error) {
	err = runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
		awaited := "a verified listing of the directory"
		if mustBeSaved {
			awaited += " and its final commitment; 'tallyrod status' names who delays that"
		}
		_, stopNotices := startWaitNotices(command, awaited)
		defer stopNotices()
		return transfer.ListRecords(command.Context(), remote, mustBeSaved, func(record *protocol.WriteWithValue) error {
			if isSelected(&record.Write) {
				records = append(records, record.Write)
			}
			return nil
		})
	})
	slices.SortFunc(records, func(left, right protocol.Write) int { return strings.Compare(left.Key, right.Key) })
	return records, err
}

type listedRecord struct {
	Key                 string             `json:"key"`
	Version             uint64             `json:"version"`
	Signer              protocol.PublicKey `json:"signer"`
	RegistrationVersion uint64             `json:"registration_version"`
	ValueHash           protocol.Hash      `json:"value_hash"`
}

func printRecords(command *cobra.Command, records []protocol.Write) (err error) {
	output := command.OutOrStdout()
	buffered := bufio.NewWriter(output)
	command.SetOut(buffered)
	defer command.SetOut(output)
	for _, record := range records {
		err = cmp.Or(err, printResult(command, listedRecord{record.Key, record.Version, record.Signer, record.RegistrationVersion, record.ValueHash}, formatKeyLine(record.Key)))
	}
	return cmp.Or(err, buffered.Flush())
}
