package transfer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const privateKeyHeader = "-----BEGIN OPENSSH PRIVATE KEY-----"

func TestTreeRefusesWhatLooksLikeASecret(t *testing.T) {
	tree := writeFiles(t, map[string]string{
		".env": "1", ".git/config": "2", ".well-known/keys": "3", "a/account.json": `{"key": "` + privateKeyHeader + `"}`, "a/store.P12": "5",
		"owner-only": "6", "private/file": "7", "public.pem": "-----BEGIN PUBLIC KEY-----",
	})
	testutil.RequireNoError(t, os.Chmod(filepath.Join(tree, "owner-only"), 0o600))
	createLinks(t, tree, map[string]string{"repository": ".git", "shortcut": "private/file"})
	_, err := readSource(t, SourceOptions{Path: tree, Exclude: []string{"/private"}})
	expectProblems(t, err, `file ".env": it may be a secret`, `file ".git/config"`, `file "a/account.json": it may be a secret: it contains the header`,
		`file "a/store.P12"`, `file "owner-only": it may be a secret: mode 0600`, `file "repository/config"`, `file "shortcut": it may be a secret: it is a link`)
	expectValues(t, SourceOptions{Path: tree, Exclude: []string{".env", ".git/", "*.json", "./a/*.P12", "repository"}, AllowSensitive: []string{"owner-*"}},
		map[string]string{".well-known/keys": "3", "owner-only": "6", "private/file": "7", "shortcut": "7", "public.pem": "-----BEGIN PUBLIC KEY-----"})

	_, err = readSource(t, SourceOptions{Path: tree, AllowSensitive: []string{"*"}, KeyFile: filepath.Join(tree, "owner-only")})
	expectProblems(t, err, `file "owner-only": it is the private signing key`)
	if _, err = readSource(t, SourceOptions{Path: tree, Exclude: []string{"[a"}}); err == nil || err.Error() != `--exclude "[a" is not a valid pattern` {
		t.Errorf("error is %v; expected one that names the pattern", err)
	}
}

func TestLinesRefuseAPrivateKey(t *testing.T) {
	path := filepath.Join(writeFiles(t, map[string]string{"input": `{"key": "a", "value": "1"}` + "\n" + `{"key": "b/c", "value": "` + privateKeyHeader + `"}`}), "input")
	_, err := readSource(t, SourceOptions{Path: path})
	expectProblems(t, err, "line 2: it may be a secret")
	expectValues(t, SourceOptions{Path: path, Exclude: []string{"b"}}, map[string]string{"a": "1"})
	expectValues(t, SourceOptions{Path: path, AllowSensitive: []string{"b/c"}}, map[string]string{"a": "1", "b/c": privateKeyHeader})
}

func TestPatternThatStartsWithThePrefixIsRefused(t *testing.T) {
	tree := writeFiles(t, map[string]string{"kept": "1", "uploads/a": "2", "site/uploads/b": "3"})
	for _, pattern := range []string{"site/uploads/**", "/site/uploads"} {
		for _, options := range []SourceOptions{{Exclude: []string{pattern}}, {Last: []string{pattern}}, {AllowSensitive: []string{pattern}}} {
			options.Path, options.Prefix = tree, "site/"
			if _, err := readSource(t, options); err == nil || !strings.Contains(err.Error(), `pass "./uploads`) {
				t.Errorf("%+v: error is %v; expected one that names the pattern without the prefix", options, err)
			}
		}
	}
	expectValues(t, SourceOptions{Path: tree, Prefix: "site/", Exclude: []string{"./site/uploads"}}, map[string]string{"site/kept": "1", "site/uploads/a": "2"})
}
