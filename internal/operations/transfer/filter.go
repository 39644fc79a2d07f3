package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// publicHiddenName is the one hidden directory that exists to be published (RFC 8615).
const publicHiddenName = ".well-known"

var (
	errSensitive = errors.New("it may be a secret")

	// secretExtensions are those of credential stores whose content has no marker.
	secretExtensions = []string{".env", ".jks", ".kdbx", ".keystore", ".p12", ".pfx", ".tfstate"}
	// privateKeyMarkers occur in PEM and OpenSSH, OpenPGP, SSH2, PuTTY and age private keys.
	privateKeyMarkers = []string{"PRIVATE KEY-----", "PRIVATE KEY BLOCK-----", "PRIVATE KEY ----", "PuTTY-User-Key-File-", "AGE-SECRET-KEY-"}
)

// filter decides which paths or keys an import omits, and which it publishes although they look like secrets.
type filter struct{ excluded, allowed []string }

func newFilter(prefix string, exclude, allowSensitive []string) (filter, error) {
	excluded, excludeErr := compilePatterns("--exclude", prefix, exclude)
	allowed, allowErr := compilePatterns("--allow-sensitive", prefix, allowSensitive)
	return filter{excluded, allowed}, errors.Join(excludeErr, allowErr)
}

// compilePatterns returns doublestar patterns. As in .gitignore, a pattern with a slash before
// its end starts at the root, any other applies at every depth, and both cover a directory's content.
// They match names without prefix, so one that starts with it is ambiguous.
func compilePatterns(flagName, prefix string, patterns []string) (compiled []string, err error) {
	for _, given := range patterns {
		pattern := strings.TrimSuffix(given, "/")
		if pattern == "" || !doublestar.ValidatePattern(pattern) {
			return nil, fmt.Errorf("%s %q is not a valid pattern", flagName, given)
		}
		if rest, hasPrefix := strings.CutPrefix(strings.TrimPrefix(given, "/"), prefix); hasPrefix && prefix != "" && rest != "" {
			return nil, fmt.Errorf("%s %q starts with --prefix, but patterns match names without it; pass %q, or %q if the input itself has that path",
				flagName, given, "./"+rest, "./"+prefix+rest)
		}
		if !strings.Contains(pattern, "/") {
			pattern = "**/" + pattern
		}
		pattern = strings.TrimPrefix(strings.TrimPrefix(pattern, "./"), "/")
		compiled = append(compiled, pattern, pattern+"/**")
	}
	return compiled, nil
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, name) })
}

func (f *filter) isExcluded(name string) bool { return matchesAny(f.excluded, name) }

func (f *filter) isAllowed(name string) bool { return matchesAny(f.allowed, name) }

// checkFile returns errSensitive if the path, the link target or the mode of file suggests that it is private.
func (f *filter) checkFile(file treeFile) error {
	if f.isExcluded(file.realPath) {
		return fmt.Errorf("%w: it is a link to the excluded file %q", errSensitive, file.realPath)
	}
	for _, name := range []string{file.path, file.realPath} {
		for component := range strings.SplitSeq(name, "/") {
			if strings.HasPrefix(component, ".") && component != publicHiddenName {
				return fmt.Errorf("%w: %q is hidden", errSensitive, component)
			}
		}
		if extension := strings.ToLower(path.Ext(name)); slices.Contains(secretExtensions, extension) {
			return fmt.Errorf("%w: %s files hold credentials", errSensitive, extension)
		}
	}
	if mode := file.info.Mode().Perm(); mode&0o044 == 0 {
		return fmt.Errorf("%w: mode %04o lets only its owner read it", errSensitive, mode)
	}
	return nil
}

// checkContent returns errSensitive if value contains a private key.
func checkContent(value []byte) error {
	mayBeUTF16 := bytes.IndexByte(value, 0) >= 0
	for _, marker := range privateKeyMarkers {
		if bytes.Contains(value, []byte(marker)) || (mayBeUTF16 && bytes.Contains(value, []byte(strings.Join(strings.Split(marker, ""), "\x00")))) {
			return fmt.Errorf("%w: it contains the header of a private key", errSensitive)
		}
	}
	return nil
}
