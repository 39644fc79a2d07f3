package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
)

const jsonFlagName = "json"

// isJSONOutput reports whether the user passed --json.
func isJSONOutput(command *cobra.Command) bool {
	isSet, err := command.Flags().GetBool(jsonFlagName)
	return err == nil && isSet
}

// printResult writes one result to standard output: value as one line of JSON
// with --json, and text, ended by a newline, without.
func printResult(command *cobra.Command, value any, text string) error {
	if isJSONOutput(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), strings.TrimSuffix(text, "\n"))
	return err
}

// printProgress writes one line to standard error.
func printProgress(command *cobra.Command, format string, arguments ...any) {
	command.PrintErrf(format+"\n", arguments...)
}

var plainShellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

// quoteShellWord returns word in a form that a POSIX shell reads back unchanged.
func quoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
