package main

import (
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRestoreUndoesNoNewerWriteUnlessTold(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	oldKey, newKey := protocol.GenerateKey().Public(), protocol.GenerateKey().Public()
	c.saveWrites("owner.yaml", client.Mutation{Key: "_publishers/rotated", Value: oldKey[:]}, client.Mutation{Key: "_publishers/revoked", Value: oldKey[:]},
		client.Mutation{Key: "demo/device", Value: []byte("key")})
	c.expectContains(c.runCommand("export old"), "it has every write that was saved before")
	c.runCommand("export old.jsonl")
	c.saveWrites("owner.yaml", client.Mutation{Key: "_publishers/rotated", Value: newKey[:]}, client.Mutation{Key: "_publishers/revoked", Delete: true},
		client.Mutation{Key: "demo/device", Delete: true})
	c.runCommand("export new")

	_, refusal := c.runWithCode(2, "", "import old --overwrite-newer --config owner.yaml")
	c.expectContains(refusal, "pass --digest")
	const flags = " --config owner.yaml --wait receipted --allow-unverified"
	for _, path := range []string{"old", "old.jsonl"} {
		_, message := c.runWithCode(1, "", "import "+path+flags)
		c.expectContains(message, `the export would undo newer writes to 3 keys:
  "_publishers/revoked": deleted at version 2, exported at version 1
  "_publishers/rotated": now at version 2, exported at version 1
  "demo/device": deleted at version 2, exported at version 1`)
	}
	output, _ := c.runWithCode(1, "", "import old --dry-run"+flags)
	c.expectContains(output, `refuse "demo/device"`)
	c.expectContains(c.runCommand("import old --dry-run --overwrite-newer --config owner.yaml"), "3 keys would be written, 1 unchanged")
	c.expectContains(c.runCommand("import old --skip-newer"+flags), "0 keys written, 1 unchanged, 3 skipped as newer")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/device", 2, "")
	c.expectItem(reader, "_publishers/revoked", 2, "")
	c.expectItem(reader, "_publishers/rotated", 2, string(newKey[:]))

	// Under a prefix, as in another directory, the versions start again at 1.
	c.expectContains(c.runCommand("import new --prefix copy/ --exclude _publishers/demo"+flags), "1 keys written, 0 unchanged, 2 deleted")
	_, message := c.runWithCode(1, "", "import old --prefix copy/"+flags)
	c.expectContains(message, "would undo newer writes to 3 keys")
	c.expectItem(reader, "copy/_publishers/demo", 0, "")

	c.expectContains(c.runCommand("import old --overwrite-newer"+flags), "3 keys written, 1 unchanged")
	c.expectItem(reader, "demo/device", 3, "key")
	c.expectContains(c.runCommand("import new --overwrite-newer"+flags), "1 keys written, 1 unchanged, 2 deleted")
	c.expectItem(reader, "demo/device", 4, "")
	checkExportsOfVersion1(c, reader)
}

func checkExportsOfVersion1(c *ownerCluster, reader *client.Client) {
	c.expectNoError(os.CopyFS(c.getPath("version1"), os.DirFS("../../internal/operations/transfer/testdata/version1")))
	for _, name := range []string{"tree", "lines.jsonl"} {
		prefix := "demo/" + name + "/"
		arguments := "import version1/" + name + " --allow-unverified --wait receipted --prefix " + prefix
		if name == "lines.jsonl" {
			_, message := c.runWithCode(2, "", arguments)
			c.expectContains(message, "may be truncated")
			arguments += " --key-count 5"
		}
		c.expectContains(c.runCommand(arguments), "5 keys written, 0 unchanged")
		c.expectItem(reader, prefix+"demo/a", 1, "file")
		_, err := reader.Delete(c.Context(), prefix+"demo/a")
		c.expectNoError(err)
		_, message := c.runWithCode(1, "", arguments)
		c.expectContains(message, `demo/a": deleted at version 2`)
		c.expectContains(message, "a deliberate change of this export cannot be detected")
	}
}
