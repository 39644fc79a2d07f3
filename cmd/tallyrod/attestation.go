package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/verify"
)

const proofRetryInterval = time.Second

func init() { registerCommand(groupAudit, newAttestationCommand) }

// operationSelector names the latest retained operation that matches every nonzero field.
type operationSelector struct {
	key             string
	version, number uint64
}

func newAttestationCommand() *cobra.Command {
	prove := &cobra.Command{
		Use:   "prove [KEY]",
		Short: "Write a file that proves an operation, its attestation, a bundle and the final verdict",
		Long: `Prove this state directory's latest operation, or its latest one on KEY. The command
waits until the verdict that covers it is final, normally for less than two epochs.
'tallyrod verify' checks the file offline. It reveals no other operation.`,
		Example: "  tallyrod attestation prove demo/greeting --output proof.json",
		Args:    cobra.MaximumNArgs(1),
	}
	command := newParentCommand("attestation", "Prove that an operation was audited", prove)
	flags := addSessionFlags(command)
	var selector operationSelector
	prove.Flags().Uint64Var(&selector.version, "version", 0, "select the operation that read or wrote this `version`")
	prove.Flags().Uint64Var(&selector.number, "operation", 0, "select the operation of this `number`, as --json shows it")
	outputPath := prove.Flags().StringP("output", "o", "", "write the proof to this `file` instead of standard output")
	timeout := prove.Flags().Duration("timeout", 5*time.Minute, "how long to wait for the final verdict")
	prove.RunE = func(command *cobra.Command, arguments []string) error {
		selector.key, flags.isInspection = strings.Join(arguments, ""), true
		file, err := waitForProof(command, flags, selector, time.Now().Add(*timeout))
		if err != nil {
			return err
		}
		return writeProof(command, file, *outputPath)
	}
	return command
}

// waitForProof releases the state directory between attempts. Each one also delivers unsent attestations.
func waitForProof(command *cobra.Command, flags *sessionFlags, selector operationSelector, deadline time.Time) (file *verify.AttestationFile, err error) {
	for attempt := 0; ; attempt++ {
		command.PostRunE = nil // Only the last session decides whether an attestation is not covered.
		err = flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
			if selector.number, err = selector.findOperation(c); err == nil {
				file, err = c.ProveOperation(ctx, selector.number)
			}
			return err
		})
		if !errors.Is(err, client.ErrNotFinal) || time.Now().After(deadline) {
			return file, err
		}
		if attempt == 0 {
			printProgress(command, "%v; waiting", err)
		}
		if wait.Sleep(command.Context(), proofRetryInterval) != nil {
			return nil, err
		}
	}
}

func (s operationSelector) findOperation(c *client.Client) (uint64, error) {
	operations, err := c.ListOperations()
	if err != nil {
		return 0, err
	}
	for _, operation := range slices.Backward(operations) {
		if (s.key == "" || s.key == operation.Key) && (s.version == 0 || s.version == operation.Version) && (s.number == 0 || s.number == operation.Number) {
			return operation.Number, nil
		}
	}
	return 0, fmt.Errorf("none of the %d operations in the state directory matches", len(operations))
}

func writeProof(command *cobra.Command, file *verify.AttestationFile, path string) error {
	document, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	if path == "" {
		return printResult(command, file, string(document))
	}
	if err := os.WriteFile(path, append(document, '\n'), 0o600); err != nil {
		return err
	}
	explanation := file.Explain()
	return printResult(command, map[string]any{"file": path, "explanation": explanation}, strings.Join(append(explanation, "Wrote "+path), "\n"))
}
