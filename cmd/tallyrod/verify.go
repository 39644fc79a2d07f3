package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

func init() { registerCommand(groupAudit, newVerifyCommand) }

// verifyResult is the output of verify with --json.
type verifyResult struct {
	Valid       bool     `json:"valid"`
	Explanation []string `json:"explanation,omitempty"`
	// Record is set for a valid verdict file.
	Record *protocol.Record `json:"record,omitempty"`
	// Value is set for a valid value proof.
	Value *verify.ProvenValue `json:"value,omitempty"`
	Error string              `json:"error,omitempty"`
}

// expectedValue is what a value proof must show.
type expectedValue struct {
	key, valuePath string
	value          []byte
	maxAge         time.Duration
	allowsUnsaved  bool
}

func newVerifyCommand() *cobra.Command {
	var genesisPath string
	var expected expectedValue
	command := &cobra.Command{
		Use:   "verify FILE --genesis FILE",
		Short: "Check a verdict file, an attestation proof or a value proof offline",
		Long: `Check a file from 'tallyrod verdicts export' or 'tallyrod attestation prove'
without any network access, and explain what it proves. The genesis file is the
only source of trust. FILE may be - for standard input.

A file from 'tallyrod get --proof' also needs --key, --value and --max-age.

Exit codes: 0 valid, 1 invalid, 2 a file cannot be read.`,
		Example: "  tallyrod verify conviction-0.json --genesis genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if genesisPath == "" {
				return newUsageError("--genesis is required")
			}
			genesis, err := deployment.LoadGenesis(genesisPath)
			if err != nil {
				return markUsageError(err)
			}
			content, err := readProofFile(command, arguments[0])
			if err != nil {
				return markUsageError(err)
			}
			if command.Flags().Changed("value") {
				if expected.value, err = inputfile.Read(expected.valuePath, protocol.MaxValueBytes); err != nil {
					return newUsageError("--value: %w", err)
				}
			} else if verify.IsValueProof(content) {
				return newUsageError("%s is a value proof, which needs --key, --value and --max-age", arguments[0])
			}
			result, err := checkProofFile(genesis, content, &expected)
			if err != nil {
				if isJSONOutput(command) {
					_ = printResult(command, verifyResult{Error: err.Error()}, "")
				}
				return fmt.Errorf("%s is invalid: %w", arguments[0], err)
			}
			return printResult(command, result, "The file is valid.\n"+strings.Join(result.Explanation, "\n"))
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "genesis `file` of the ledger (required)")
	command.Flags().StringVar(&expected.key, "key", "", "the `key` that a value proof must show")
	command.Flags().StringVar(&expected.valuePath, "value", "", "`file` with the value that it must show")
	command.Flags().DurationVar(&expected.maxAge, "max-age", 0, "the value must have been current within this `duration`, such as 24h")
	command.Flags().BoolVar(&expected.allowsUnsaved, "allow-unsaved", false, "accept a value proof of the fourth release, although a replaced key and the provider could forge one")
	command.MarkFlagsRequiredTogether("key", "value", "max-age")
	return command
}

// readProofFile stops one byte past the limit, which package verify then reports.
func readProofFile(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInput(command, []string{path})
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(io.LimitReader(input, verify.MaxFileBytes+1))
}

func checkProofFile(genesis *protocol.Genesis, content []byte, expected *expectedValue) (*verifyResult, error) {
	if expected.valuePath != "" {
		proven, err := verify.CheckValue(genesis, content, expected.key, expected.value, time.Now(), expected.maxAge)
		if errors.Is(err, verify.ErrNotProvenSaved) {
			if !expected.allowsUnsaved {
				return nil, fmt.Errorf("%w; run 'tallyrod get --proof' again, or pass --allow-unsaved if you trust the file's origin", err)
			}
		} else if err != nil {
			return nil, err
		}
		return &verifyResult{Valid: true, Value: proven, Explanation: []string{
			fmt.Sprintf("The value is version %d of key %q, signed by %s, and was current at or after %s.", proven.Version, proven.Key, proven.Signer, proven.CurrentAt.Format(time.RFC3339)),
			fmt.Sprintf("The final verdict of epoch %d calls that log consistent.", proven.Epoch),
		}}, nil
	}
	if verify.IsAttestationFile(content) {
		file, err := verify.CheckAttestation(genesis, content)
		if err != nil {
			return nil, err
		}
		return &verifyResult{Valid: true, Explanation: file.Explain()}, nil
	}
	result, err := verify.Check(genesis, content)
	if err != nil {
		return nil, err
	}
	return &verifyResult{Valid: true, Explanation: result.Explain(), Record: &result.Record}, nil
}
