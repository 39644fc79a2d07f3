package yamlfile

import "testing"

func FuzzDecodeDoesNotPanic(f *testing.F) {
	for _, seed := range []string{"# c\n", "---\n", "name: &n 1\nnodes: [&m {name: !!str 2}, {<<: [*m]}]\n", "? name\n: |\n  a\nnames: {a: , b}\nseed: &a\nport: *a", "nodes: !!str\nname: !!str"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(_ *testing.T, content []byte) { _ = Decode(content, new(settings)) })
}
