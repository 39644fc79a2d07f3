package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestImportPublishesTargetsBeforeReferences(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writeFiles := func(content string, names ...string) {
		for _, name := range names {
			path := c.getPath("repository/" + name)
			c.expectNoError(os.MkdirAll(filepath.Dir(path), 0o755))
			c.expectNoError(os.WriteFile(path, []byte(content), 0o644))
		}
	}
	writeFiles("1", "b/changed", "Packages.gz", "InRelease", "old/obsolete", "old/excluded.txt", "old/linked/file")
	c.runCommand("import repository --prefix demo/site/ --wait receipted")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/other", Value: []byte("1")})
	c.expectNoError(os.RemoveAll(c.getPath("repository/old")))
	// The walk visits these in the reverse order, and the large value is the slowest.
	order := []string{"z/new", "b/changed", "Packages.gz", "M/snapshot.json", "InRelease", "A/manifest"}
	writeFiles(strings.Repeat("2", 2<<20), order[0])
	writeFiles("2", order[1:]...)
	writeFiles("2", "old/kept")
	c.expectNoError(os.Symlink("absent", c.getPath("repository/old/linked")))
	c.expectNoError(os.Symlink(c.getPath("repository/old/kept"), c.getPath("repository/absolute")))

	const arguments = "import repository --prefix demo/site/ --last manifest --delete --exclude *.txt --skip-special-files --wait receipted"
	c.expectContains(c.runCommand(arguments+" --dry-run"), `delete "demo/site/old/obsolete"`)
	reader := c.openClient("client.yaml", client.Options{})
	var queries []client.Query
	for _, name := range append(order, "old/obsolete") {
		queries = append(queries, client.Query{Key: "demo/site/" + name})
	}
	result := make(chan string, 1)
	go func() {
		defer close(result)
		result <- c.runCommand(arguments)
	}()
	for isDone := false; !isDone; {
		select {
		case output := <-result:
			isDone = true
			c.expectContains(output, "8 keys written, 0 unchanged, 1 deleted")
		default:
		}
		items, err := reader.GetMany(t.Context(), queries)
		c.expectNoError(err)
		for index, isPreviousUpdated := 0, true; index < len(items); index++ {
			isUpdated := strings.HasPrefix(string(items[index].Value), "2") || (index == len(order) && !items[index].Found)
			if isUpdated && !isPreviousUpdated || isDone && !isUpdated {
				t.Fatalf("%s is updated: %t; the previous key: %t", items[index].Key, isUpdated, isPreviousUpdated)
			}
			isPreviousUpdated = isUpdated
		}
	}
	for _, key := range []string{"demo/other", "demo/site/old/excluded.txt", "demo/site/old/linked/file"} {
		c.expectContains(c.runCommand("get "+key), "1")
	}
	c.expectContains(c.runCommand("get demo/site/absolute"), "2")

	if output := c.runCommand("import repository --prefix _ --delete --dry-run --skip-special-files"); strings.Contains(output, "_publishers/") {
		t.Errorf("--delete would revoke a publisher:\n%s", output)
	}

	c.expectNoError(os.Mkdir(c.getPath("empty"), 0o755))
	for arguments, expected := range map[string]string{"import repository --delete": "needs --prefix", "import empty --prefix demo/ --delete": "has no keys"} {
		_, message := c.runWithCode(2, "", arguments)
		c.expectContains(message, expected)
	}
}
