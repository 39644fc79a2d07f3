package main

import "github.com/spf13/cobra"

func addRequestDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "request-directory", "owner-requests", "`directory` of the files that the roots of an owner policy sign")
}
