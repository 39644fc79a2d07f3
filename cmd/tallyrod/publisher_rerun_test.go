package main

import "testing"

func TestPublisherListReinstatesNoRevokedKey(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	const addList = "publisher add --file - --config owner.yaml"
	list := "bob " + d.runCommand("keygen bob.key")
	d.runWithCode(0, list, addList)
	d.runCommand("publisher revoke bob --wait receipted --config owner.yaml")
	_, message := d.runWithCode(exitFailure, list, addList)
	d.expectContains(message, `publisher "bob" was revoked`)
	_, message = d.runWithCode(exitFailure, "", "get _publishers/bob")
	d.expectContains(message, "version 2 deleted it")
}
