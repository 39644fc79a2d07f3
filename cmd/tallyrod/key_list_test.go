package main

import (
	"slices"
	"strings"
	"testing"
)

func TestListedKeyIsReadBackExactly(t *testing.T) {
	for _, key := range []string{"demo/a b", "demo/\ufeffalice", "\ufeffdemo/alice", "demo/alice ", "\u00a0", `"demo/alice"`, `"`, `demo/\x41`, "demo/\u202e", "demo/\u0085a", "demo/\u200c\u0645"} {
		line := formatKeyLine(key)
		if keys, err := readKeyList(strings.NewReader(line + "\n" + line)); err != nil || !slices.Equal(keys, []string{key}) {
			t.Errorf("key %q is listed as %q, and read as %q with error %v", key, line, keys, err)
		}
		if strings.ContainsAny(line, "\ufeff\u202e\u0085") {
			t.Errorf("key %q is listed without an escape", key)
		}
	}
}

func TestKeyListKeepsOrRefusesAnInnerByteOrderMark(t *testing.T) {
	if keys, err := readKeyList(strings.NewReader("\ufeffdemo/a\r\ndemo/\ufeffb")); err != nil || !slices.Equal(keys, []string{"demo/a", "demo/\ufeffb"}) {
		t.Errorf("the keys are %q, with error %v", keys, err)
	}
	for _, line := range []string{"\ufeffdemo/b", `"demo/b`, `"demo/\x00"`} {
		if keys, err := readKeyList(strings.NewReader("demo/a\n" + line)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("line %q gives keys %q and error %v", line, keys, err)
		}
	}
}
